"""Measures a throttled `examples/small.toml` at four times its capacity.

    /usr/bin/python3 tests/e2e/overload_bench.py disk|core PROBE_RATE SECONDS

The probe, of one second, must be more than the cluster can take. The data goes to `$TMPDIR`.
"""

import sys

from harness import ROOT, Cluster
from harness.overload import Outcome, offer, pin_to_one_core, slow_every_log_disk


def show(name: str, outcome: Outcome) -> None:
    memory = ", ".join(f"{role} {size >> 20}" for role, size in outcome.peak_bytes.items())
    print(
        f"{name}: M events/s offered {outcome.offered / 1e6:.1f}, saved {outcome.saved / 1e6:.1f},"
        f" counted {outcome.counted / 1e6:.1f}; {outcome.frames} frames,"
        f" {outcome.pictures} pictures; MiB at most: {memory}",
        flush=True,
    )


def main() -> None:
    limit, probe_rate, seconds = sys.argv[1:]
    cluster = Cluster((ROOT / "examples" / "small.toml").read_text())
    try:
        {"disk": slow_every_log_disk, "core": pin_to_one_core}[limit](cluster.start())
        show("probe", probe := offer(cluster, float(probe_rate), 1))
        show("overload", offer(cluster, 4 * probe.counted, float(seconds)))
        show("afterwards", offer(cluster, probe.counted / 4, 3))
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
