"""Measures what rebuilding every worker's totals costs the live windows, with real processes.

    taskset -c 0-5 /usr/bin/python3 tests/e2e/rebuild_bench.py powder --rate 40M redeploy kill

Give it few cores more than the instrument needs. The steps follow each other in one run:

    redeploy   `halvard redeploy`
    kill       every worker is killed at once
    quiet      nothing happens, for comparison

Then the workers are killed once more and the run is stopped, to time its audit.
"""

import argparse
import collections
import signal
import time

from harness import wait_for
from harness.cluster import Cluster
from harness.program import ROOT
from recovery_bench import LIVE_S, Trial

QUIET_S = 5


def cpu_seconds(cluster: Cluster) -> collections.Counter[str]:
    used: collections.Counter[str] = collections.Counter()
    for one in cluster.status(metrics=True):
        used[one["role"]] += one.get("metrics", {}).get("cpu_seconds_total", 0)
    return used


def kill_workers(cluster: Cluster) -> None:
    for worker in cluster.status("worker"):
        cluster.signal(worker, signal.SIGKILL)


def measure(trial: Trial, step: str) -> None:
    cluster = trial.cluster
    before = cpu_seconds(cluster)
    began_s = time.time()
    if step == "redeploy":
        cluster.run("redeploy", cluster.name)
    elif step == "kill":
        kill_workers(cluster)
    ended_s = time.time()
    time.sleep(QUIET_S)

    def rebuilt() -> bool:
        time.sleep(1)
        return all(worker["state"] == "running" for worker in cluster.status("worker"))

    wait_for(rebuilt, "the workers to have their totals", timeout=90)
    rebuilt_s = time.time()
    used = cpu_seconds(cluster) - before
    trial.wait_until_live()
    waits = [at - end for end, at in trial.completions() if end > began_s]
    print(
        f"{step:8}  took {ended_s - began_s:4.1f} s  rebuilt {rebuilt_s - ended_s:4.1f} s later"
        f"  longest wait {max(waits):5.2f} s"
        f"  late windows {sum(wait > LIVE_S for wait in waits)} of {len(waits)}"
    )
    print("  CPU seconds:", *(f"{role} {used[role]:.1f}" for role in ("log", "archiver", "node")))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("example")
    parser.add_argument("steps", nargs="+", choices=("redeploy", "kill", "quiet"))
    parser.add_argument("--rate", default="1M")
    options = parser.parse_args()
    cluster = Cluster((ROOT / "examples" / f"{options.example}.toml").read_text())
    try:
        trial = Trial(cluster.start(), options.rate, bank_apart=False)
        trial.wait_until_live()
        time.sleep(10)
        for step in options.steps:
            measure(trial, step)
        kill_workers(cluster)
        time.sleep(1)
        stopped_s = time.time()
        cluster.run("run", "stop", cluster.name)
        verdict = cluster.audited_run(1)["audit"]
        took_s = time.time() - stopped_s
        trial.wait_until_live()
        longest_s = max(at - end for end, at in trial.completions() if end > stopped_s)
        print(f"audit     {verdict} after {took_s:.1f} s  longest wait {longest_s:5.2f} s")
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
