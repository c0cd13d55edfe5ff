"""Measures how long after a fault's end the last window is corrected, with real processes.

    /usr/bin/python3 tests/e2e/recovery_bench.py powder --rate 40M everything:6 pause-root:60

The data goes to `$TMPDIR`. Each fault is KIND:SECONDS, and they follow each other in one run:

    everything   every process is killed, and `halvard up` is started again
    quorum       two log nodes are paused
    source       the last bank's generator is killed, and returns with its backlog
    silence      the generator of all sources is paused, and returns with their backlog
    pause-ROLE   one process is paused: the leader if there is one, and a node with its workers

Saving the backlog is the disk's work, so it also tells how busy the machine's disks were. At the
end the run must equal the ledger, the workers' totals and the recount.
"""

import argparse
import json
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil
from harness import wait_for
from harness.cluster import Cluster
from harness.program import ROOT, Child

FIRST_PULSE = 9_200_000_000
# A window that waits less than this counts as live.
LIVE_S = 0.25


class DiskMeter:
    def __init__(self) -> None:
        self.since_s, self.before = time.time(), psutil.disk_io_counters()

    def read(self) -> str:
        seconds, now = time.time() - self.since_s, psutil.disk_io_counters()
        written = (now.write_bytes - self.before.write_bytes) / 1e9
        busy = (now.busy_time - self.before.busy_time) / 1e3
        return f"wrote {written:.1f} GB, and was busy for {busy:.1f} of {seconds:.1f} s"


class Trial:
    def __init__(self, cluster: Cluster, rate: str, bank_apart: bool) -> None:
        self.cluster, self.rate = cluster, rate
        instrument = cluster.api("")
        self.pulse_hz = instrument["pulse_hz"]
        names = [source["name"] for source in instrument["sources"]]
        self.apart = [name for name in names if name.startswith("bank")][-1:] if bank_apart else []
        self.start_s = time.time() + 3
        self.viewer = cluster.watch("--after=0")
        self.lines_read = 0
        self.completed: list[tuple[float, float]] = []
        self.main = self.play([name for name in names if name not in self.apart], run=True)
        self.bank = self.play(self.apart, run=False) if bank_apart else None

    def play(self, sources: list[str], run: bool) -> Child:
        shared = ("--first-pulse", FIRST_PULSE, "--start-at", self.start_s)
        return self.cluster.start_generator(
            86_400, *shared, "--sources", ",".join(sources), rate=self.rate, run=run
        )

    def end_s(self, pulse: int) -> float:
        return self.start_s + (pulse + 1 - FIRST_PULSE) / self.pulse_hz

    def completions(self) -> list[tuple[float, float]]:
        """When each complete window closed, and when the viewer had it."""
        # Each line is parsed once, or a long backlog would hold up the thread that times them.
        for received_ns, line in self.viewer.lines[self.lines_read :]:
            self.lines_read += 1
            if (frame := json.loads(line))["complete"]:
                self.completed.append((self.end_s(frame["last_pulse"]), received_ns / 1e9))
        return self.completed

    def wait_until_live(self) -> None:
        since = time.time()

        def live() -> bool:
            time.sleep(0.3)
            last = self.completions()[-5:]
            return len(last) == 5 and all(since < end > at - LIVE_S for end, at in last)

        wait_for(live, "frames to be live", timeout=300)

    def suffer(self, kind: str, seconds: float) -> float:
        """Returns when the fault was undone. A restart's own time counts against the cluster."""
        cluster = self.cluster
        undo: Callable[[], Any]
        if kind == "everything":
            cluster.kill_everything()
            undo = cluster.start
        elif kind == "source":
            assert self.bank
            self.bank.stop(signal.SIGKILL)
            undo = lambda: setattr(self, "bank", self.play(self.apart, run=False))  # noqa: E731
        else:
            with cluster.paused(*self.victims(kind)):
                time.sleep(seconds)
            return time.time()
        time.sleep(seconds)
        undone_s = time.time()
        undo()
        return undone_s

    def victims(self, kind: str) -> list[dict[str, Any]]:
        if kind == "silence":
            return [{"pid": self.main.pid}]
        if kind == "quorum":
            return self.cluster.status("log")[:2]
        role = kind.removeprefix("pause-")
        victim = max(self.cluster.status(role), key=lambda one: one["state"] == "leader")
        return [victim, *self.cluster.status("worker", node=victim["name"])]

    def measure(self, fault: str) -> None:
        kind, seconds = fault.split(":")
        began_s = time.time()
        undone_s = self.suffer(kind, float(seconds))
        disk = DiskMeter()
        self.wait_until_live()
        disk_use = disk.read()
        ledgers = [line for child in (self.main, self.bank) if child for line in child.ledger()]
        acks = [(self.end_s(line["pulse"]), line["acked_ns"] / 1e9) for line in ledgers]
        print(fault)
        for name, times in (("saved", acks), ("complete", self.completions())):
            late = [(end, at) for end, at in times if at > began_s and at - end > LIVE_S]
            after = [at - undone_s for _, at in late if at > undone_s] or [0]
            longest = max([0, *(at - max(end, undone_s) for end, at in late)])
            print(
                f"  {name:8}  first {min(after):5.2f} s  longest wait {longest:5.2f} s"
                f"  live again {max(after):5.2f} s",
                flush=True,
            )
        print(f"  disk      {disk_use}")
        live_s = time.time()
        self.cluster.wait_for_health()
        waits = [at - end for end, at in self.completions() if end > live_s] or [0]
        print(
            f"  repaired  after {time.time() - undone_s:5.2f} s  longest wait {max(waits):5.2f} s"
        )

    def check(self) -> None:
        self.main.stop()
        if self.bank:
            self.bank.stop()
            assert self.cluster.audited_run(1)["audit"] == "equal"
            self.cluster.run("recount", self.cluster.name, "--run", 1)
        else:
            self.cluster.check_run(1, self.main.ledger())
        print("exact")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("example", help="the name of an example, or a facility file")
    parser.add_argument("faults", nargs="+")
    parser.add_argument("--rate", default="1M")
    options = parser.parse_args()
    example = ROOT / "examples" / f"{options.example}.toml"
    cluster = Cluster((example if example.exists() else Path(options.example)).read_text())
    try:
        apart = any(fault.startswith("source") for fault in options.faults)
        trial = Trial(cluster.start(), options.rate, apart)
        trial.wait_until_live()
        for fault in options.faults:
            trial.measure(fault)
        trial.check()
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
