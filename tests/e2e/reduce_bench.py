"""Times reductions and a backfill of `examples/powder.toml`, and live frames beside them.

Usage: reduce_bench.py PROGRAM SECONDS
"""

import atexit
import json
import subprocess
import sys
import tempfile
import threading
import time
from math import nan
from pathlib import Path
from statistics import median, quantiles

POWDER = Path(__file__).parents[2] / "examples" / "powder.toml"
KINDS = {
    "pattern": "--axis d_spacing:0.3:2:4000",
    "by_group": "--axis d_spacing:0.3:2:4000 --groups-per-bank 16",
    "pixels": "",
    "map": "--axis tof:0:16000:200 --axis d_spacing:0.3:2:1000",
}
LIVE_SECONDS = 7


class Bench:
    def __init__(self, program: str, data: Path) -> None:
        self.program, self.cluster = program, ["--cluster", str(data / "client.toml")]

    def spawn(self, words: str) -> subprocess.Popen[str]:
        command = [self.program, *words.split(), *self.cluster]
        pipe = subprocess.PIPE
        return subprocess.Popen(command, stdout=pipe, stderr=subprocess.DEVNULL, text=True)

    def run(self, words: str) -> str:
        return self.spawn(words).communicate()[0]

    def archivers_seconds(self) -> float:
        processes = json.loads(self.run("status --json --metrics"))["processes"]
        return sum(p["metrics"]["cpu_seconds_total"] for p in processes if p["role"] == "archiver")

    def reduce(self, kind: str) -> dict[str, float]:
        words = f"reduce powder {kind} --run 1 --replace --json {KINDS[kind]}"
        return dict(json.loads(self.run(words)))

    def time_reductions(self) -> None:
        for kind in [*KINDS] * 3:
            before = self.archivers_seconds()
            done = self.reduce(kind)
            millions, cores = done["events"] / 1e6, self.archivers_seconds() - before
            print(
                f"{kind}: {done['seconds']:.2f} s, {millions / done['seconds']:.0f} M events/s, "
                f"{millions / cores:.0f} M for each core-second",
                flush=True,
            )

    def time_live(self) -> None:
        """Reductions run without a pause in every second stretch."""
        delays: list[list[float]] = [[]]
        watch = self.spawn("watch powder --json")
        atexit.register(watch.terminate)

        def follow() -> None:
            for frame in map(json.loads, watch.stdout or ()):
                if frame["complete"] and frame["close_ns"]:
                    delays[-1].append((time.time_ns() - frame["close_ns"]) / 1e6)

        threading.Thread(target=follow, daemon=True).start()
        self.run("run start powder")
        beam = self.spawn(f"generate powder --rate 40M --seconds {4 * LIVE_SECONDS + 3}")
        time.sleep(3)
        for stretch in range(4):
            delays.append([])
            until, rates = time.monotonic() + LIVE_SECONDS, [0.0]
            while time.monotonic() < until:
                done = self.reduce("pattern") if stretch % 2 else time.sleep(0.1)
                rates += [done["events"] / done["seconds"] / 1e6] if done else []
            seen = delays[-1] if len(delays[-1]) > 1 else [nan, nan]
            p50, p99 = quantiles(seen, n=100, method="inclusive")[49::49]
            print(f"beside {median(rates):.0f} M events/s: {p50:.1f} ms, p99 {p99:.1f} ms")
        beam.wait()
        began = time.monotonic()
        self.run(f"histogram add powder filled --backfill {KINDS['pattern']}")
        events = json.loads(self.run("run stop powder --json"))["exposure"]["events"]
        print(f"backfill: {events / (time.monotonic() - began) / 1e6:.0f} M events/s")


def main(program: str, seconds: str, data: Path) -> None:
    up = subprocess.Popen([program, "up", POWDER, "--data", data], stdout=subprocess.PIPE)
    try:
        next(iter(up.stdout or ()))
        bench = Bench(program, data)
        bench.run(f"generate powder --rate 40M --seconds {seconds} --run")
        time.sleep(3)
        bench.time_reductions()
        print(bench.run("recount powder --run 1"), end="")
        bench.time_live()
    finally:
        up.terminate()
        up.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(sys.argv[1], sys.argv[2], Path(scratch) / "data")
