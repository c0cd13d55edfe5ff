"""Times the list of runs and a gateway's start among many runs, before and after an upgrade.

    /usr/bin/python3 tests/e2e/catalogue_bench.py OLD_PROGRAM 100 50000

OLD_PROGRAM is a build of c06fc0c. It takes one run, which `old_runs_main` copies in etcd.
"""

import argparse
import json
import signal
import statistics
import subprocess
import time
import urllib.request

import psutil
from harness.cluster import Cluster
from harness.program import PROGRAM, ROOT

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def seconds_to_page(cluster: Cluster, before: int, patience_s: float = 20) -> float:
    """Until the first gateway gives the 100 runs under `before`."""
    url = f"{cluster.client['gateways'][0]}/api/instruments/small/runs?before={before}"
    began = time.monotonic()
    while time.monotonic() - began < patience_s:
        try:
            with OPENER.open(url) as answer:
                text = answer.read()
        except OSError:
            time.sleep(0.002)
            continue
        took = time.monotonic() - began
        assert [run["id"] for run in json.loads(text)["runs"]] == [
            *range(before - 1, before - 101, -1)
        ]
        return took
    return float("inf")


def measure(cluster: Cluster, label: str, runs: int) -> None:
    starts, colds, warms = [], [], []
    for _ in range(5):
        # A process that ends soon after its start is restarted only after a pause.
        time.sleep(6)
        gateway = cluster.process("gateway", name="gateway-0")
        cluster.signal(gateway, signal.SIGKILL)
        starts.append(seconds_to_page(cluster, runs + 1))
        colds.append(seconds_to_page(cluster, max(101, runs // 3)))
        warms.append(seconds_to_page(cluster, runs + 1))
    memory = psutil.Process(cluster.process("gateway", name="gateway-0")["pid"]).memory_info().rss
    start, cold, warm = (1e3 * statistics.median(each) for each in (starts, colds, warms))
    print(
        f"{runs:6} runs, {label}: from a kill to the first page {start:6.0f} ms, an old page "
        f"{cold:6.1f} ms, the newest {warm:6.1f} ms, gateway {memory / 1e6:.0f} MB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program")
    parser.add_argument("runs", type=int, nargs="+")
    options = parser.parse_args()
    for runs in options.runs:
        cluster = Cluster((ROOT / "examples/small.toml").read_text(), program=options.old_program)
        try:
            cluster.start().generate(0.5)
            cluster.audited_run(1)
            seeder = PROGRAM.parent / "tests/old_runs_main"
            subprocess.run([seeder, "small", str(runs)], env=cluster.env, check=True)
            measure(cluster, "before", runs)
            cluster.stop()
            cluster.program = PROGRAM
            print(f"{runs:6} runs copied in {seconds_to_page(cluster.start(), 101, 300):.1f} s")
            # By then the log has trimmed them, so they are read from the archive.
            time.sleep(45)
            measure(cluster, "after ", runs)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
