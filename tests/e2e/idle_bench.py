"""Measures what an instrument without events writes, with real processes.

    /usr/bin/python3 tests/e2e/idle_bench.py examples/powder.toml

It measures with every source sending at the pulse rate, and then with all of them gone. The data
goes to `$TMPDIR`, which must be on a disk. `$HALVARD` names another build.
"""

import argparse
import time
from collections import Counter
from pathlib import Path

import psutil
from harness.cluster import Cluster

# An archiver takes the instrument for idle after a minute, and then writes every 30 s.
SETTLING_S = 65


def totals(cluster: Cluster) -> Counter[str]:
    """The bytes that each role has written, and those that each kind of stream keeps for good."""
    found: Counter[str] = Counter()
    for process in cluster.status():
        found[f"written by {process['role']}"] += psutil.Process(process["pid"]).io_counters()[3]
    for chunk in cluster.data.glob("**/streams/**/*.entries"):
        found[f"archive of {chunk.parent.name.rstrip('0123456789')}"] += chunk.stat().st_size
    return found


def measure(cluster: Cluster, title: str, seconds: float) -> None:
    time.sleep(SETTLING_S)
    before, since_s = totals(cluster), time.time()
    time.sleep(seconds)
    growth = totals(cluster) - before
    print(title)
    for name, count in sorted(growth.items()):
        print(f"  {name:28} {count / (time.time() - since_s) / 1e3:8.1f} kB/s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("facility", type=Path)
    parser.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()
    cluster = Cluster(options.facility.read_text())
    try:
        generator = cluster.start().start_generator(86_400, rate="1", run=False)
        measure(cluster, "with pulses", options.seconds)
        generator.stop()
        measure(cluster, "without sources", options.seconds)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
