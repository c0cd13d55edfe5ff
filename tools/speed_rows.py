#!/usr/bin/env python3
"""Measures Halvard on one machine, one row of docs/internals/benchmarking.md at a time.

Each row starts a cluster, checks every count, deletes the data, and prints one line of figures.
It needs only this file, the program and its examples, so it can measure another release too.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
# A row gives up rather than leave less than this of the disk or the memory.
RESERVE_BYTES = 4 << 30
PATIENCE_SECONDS = 120
# A window that waits less than this is live.
LIVE_NS = 250e6
STORM = ("--roles=ingest,worker,node,merger,root", "--every=1", "--for=0.5")
UNEVEN = ("--hot-bank=0.5", "--hot-pixel=0.1")
# The step of a frame's way that ends at each of its stamps.
STEPS = {
    "ingested_ns": "source to ingest",
    "read_ns": "log",
    "folded_ns": "fold",
    "gathered_ns": "merge",
    "served_ns": "commit",
}

Child = subprocess.Popen[bytes]
Figures = dict[str, float]


class Failure(Exception):
    """Ends a row, with this message."""


@dataclass(frozen=True)
class Row:
    summary: str
    config: str = "powder"
    rate: str = "40M"
    # Empty for whole pulses.
    packets: str = "1000,12000"
    traffic: tuple[str, ...] = ()
    viewers: int = 1
    in_memory: bool = False
    warm_up: int = 3
    seconds: int = 15
    # These two strike the first instrument. Any others are also measured without them.
    chaos: tuple[str, ...] = ()
    flood: str = ""
    # The generator is stopped for so many seconds after the warm-up.
    silence: int = 0


FACILITY = Row("Twelve instruments at 4 M events/s", "facility", "4M", viewers=150, warm_up=10)
IN_MEMORY = Row("The same, with the data in memory", packets="", in_memory=True)
ROWS = {
    "facility": FACILITY,
    "facility-full": Row("Twelve at 40 M events/s", "facility", viewers=12, in_memory=True),
    "storm": replace(FACILITY, summary="Eleven, beside one in a storm of faults", chaos=STORM),
    "flood": replace(FACILITY, summary="Eleven, beside one at 120 M events/s", flood="120M"),
    "whole": Row("One instrument at 40 M events/s, in whole pulses", packets=""),
    "whole-in-memory": IN_MEMORY,
    **{
        f"packets-{size}": replace(IN_MEMORY, summary=f"In packets of {size} events", packets=size)
        for size in ("1000", "4000", "12000")
    },
    "faults": Row(
        "A fault every 5 s", traffic=UNEVEN, viewers=150, seconds=45, chaos=("--every=5",)
    ),
    "rate": Row("One instrument at 120 M events/s", rate="120M"),
    "large": Row("12 M pixels", "awkward/large", "100M", viewers=13, in_memory=True),
    "silence": Row("Making up 180 s at 1 M events/s", rate="1M", seconds=20, silence=180),
    "backlog": Row("Making up 15 s at 40 M events/s", in_memory=True, seconds=10, silence=15),
    "bytes": Row("Bytes written for each event"),
}


def lines_of(folder: Path, pattern: str) -> list[Any]:
    texts = (file.read_text() for file in folder.glob(pattern))
    return [json.loads(line) for text in texts for line in text.splitlines()]


def kernel_figure(file: str, name: str) -> int:
    words = Path(file).read_text().split()
    return int(words[words.index(f"{name}:") + 1])


def worst(verdicts: list[Any], wait: str, figure: str) -> float:
    return max(float(str(each[wait][figure]).removesuffix("inite")) for each in verdicts)


class BareWriter:
    """Syncs one block 50 times a second beside the cluster. No frame can wait less than it does."""

    def __init__(self, file: Path, ends: contextlib.ExitStack) -> None:
        # When each sync was due, and when it ended.
        self.spans_ns: list[tuple[int, int]] = []
        self.stopping = threading.Event()
        thread = threading.Thread(target=self.write, args=(file,))
        thread.start()
        ends.callback(thread.join)
        ends.callback(self.stopping.set)

    def write(self, file: Path) -> None:
        rest_ns = 20_000_000
        with file.open("wb") as output:
            due_ns = time.time_ns() + rest_ns
            while not self.stopping.wait(rest_ns / 1e9):
                os.pwrite(output.fileno(), os.urandom(4096), 0)
                os.fdatasync(output)
                self.spans_ns.append((due_ns, time.time_ns()))
                due_ns = time.time_ns() + rest_ns

    def waits_ms(self, from_ns: int, to_ns: int) -> list[float]:
        """Of the syncs that were under way in that time, the shortest first."""
        spans = [(due, end) for due, end in self.spans_ns if due < to_ns and end > from_ns]
        return sorted((end - due) / 1e6 for due, end in spans) or [0]


class Cluster:
    def __init__(self, program: Path, config: Path, scratch: Path, ends: contextlib.ExitStack):
        self.program, self.ends = program, ends
        self.top = Path(ends.enter_context(tempfile.TemporaryDirectory(dir=scratch)))
        self.option = f"--cluster={self.top / 'data/client.toml'}"
        self.names = [each["name"] for each in tomllib.loads(config.read_text())["instrument"]]
        up = self.start(self.top / "up.log", "up", config, "--data", self.top / "data")
        self.until_ready(up, self.top / "up.log")
        self.bare_writer = BareWriter(self.top / "bare", ends)

    def start(self, log: Path, *words: object) -> Child:
        with log.open("wb") as output:
            command = [str(word) for word in (self.program, *words)]
            child = self.ends.enter_context(subprocess.Popen(command, stdout=output, stderr=output))
        self.ends.callback(child.send_signal, signal.SIGCONT)
        self.ends.callback(child.terminate)
        return child

    def ask(self, *words: object) -> Any:
        command = [str(word) for word in (self.program, *words, self.option, "--json")]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not done.stdout:
            raise Failure(done.stderr.strip())
        return json.loads(done.stdout)

    def until(self, done: Callable[[], bool], seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not done():
            memory = kernel_figure("/proc/meminfo", "MemAvailable") << 10
            if min(memory, shutil.disk_usage(self.top).free) < RESERVE_BYTES:
                raise Failure(f"the memory or {self.top.parent} is nearly full")
            if time.monotonic() > deadline:
                return False
            time.sleep(0.05)
        return True

    def until_ready(self, child: Child, log: Path) -> None:
        self.until(
            lambda: "ready" in log.read_text().split() or child.poll() is not None, PATIENCE_SECONDS
        )
        if "ready" not in log.read_text().split():
            raise Failure(f"{log.name} ends: {log.read_text()[-300:]}")

    def until_ended(self, children: list[Child], seconds: float, otherwise: str) -> None:
        self.until(lambda: all(child.poll() is not None for child in children), seconds)
        if any(child.poll() != 0 for child in children):
            raise Failure(otherwise)

    def written_bytes(self) -> int:
        pids = (each["pid"] for each in self.ask("status")["processes"] if each["pid"])
        return sum(kernel_figure(f"/proc/{pid}/io", "write_bytes") for pid in pids)


class Play:
    """One run of every instrument."""

    def __init__(self, cluster: Cluster, row: Row, seed: int) -> None:
        self.cluster, self.row, self.seed = cluster, row, seed
        self.folders = {name: Path(tempfile.mkdtemp(dir=cluster.top)) for name in cluster.names}
        self.first = self.folders[cluster.names[0]]
        viewers = [self.view(*each) for each in enumerate(cluster.names)]
        for child, folder in zip(viewers, self.folders.values(), strict=True):
            cluster.until_ready(child, folder / "viewers.log")
        words = ("bench", "meter", "--records", self.first, cluster.option)
        meter = cluster.start(self.first / "meter.log", *words)
        generators = [self.generate(name) for name in cluster.names]
        cluster.until(lambda: False, row.warm_up)
        others = [self.strike()] if row.chaos else []
        if row.silence:
            generators[0].send_signal(signal.SIGSTOP)
            time.sleep(row.silence)
            generators[0].send_signal(signal.SIGCONT)
        self.resumed_ns = time.time_ns()
        limit = row.seconds + PATIENCE_SECONDS
        cluster.until_ended(generators + others, limit, "the cluster did not take the load")
        cluster.until_ended(viewers, PATIENCE_SECONDS, "a run was not audited")
        meter.terminate()
        meter.wait()
        with ThreadPoolExecutor(4) as pool:
            self.verdicts = list(pool.map(self.judge, cluster.names))

    def view(self, index: int, name: str) -> Child:
        count = max((self.row.viewers + index) // len(self.folders), 1)
        words = ("bench", "view", name, "--viewers", count, "--records", self.folders[name])
        return self.cluster.start(self.folders[name] / "viewers.log", *words, self.cluster.option)

    def generate(self, name: str) -> Child:
        row, folder = self.row, self.folders[name]
        return self.cluster.start(
            folder / "generator.log",
            *("generate", name, "--run", "--ledger", folder / "ledger.jsonl", self.cluster.option),
            *("--rate", row.flood if row.flood and folder == self.first else row.rate),
            *("--seconds", row.warm_up + row.silence + row.seconds, "--seed", self.seed),
            *([f"--packets={row.packets}"] if row.packets else []),
            *row.traffic,
        )

    def strike(self) -> Child:
        return self.cluster.start(
            self.first / "faults.jsonl",
            *("chaos", self.cluster.names[0], "--kinds=kill,pause", self.cluster.option),
            *("--seconds", self.row.seconds, "--seed", self.seed, *self.row.chaos),
        )

    def judge(self, name: str) -> Any:
        options = ("--records", self.folders[name], "--warm-up", self.row.warm_up)
        verdict = self.cluster.ask("bench", "judge", name, *options)
        if not verdict["exact"]:
            raise Failure(f"NOT EXACT: {name}: {verdict['problems'][0]}")
        return verdict

    def waits(self) -> Figures:
        figures = {f"{at}_ms": worst(self.verdicts, "wait_ms", at) for at in ("p50", "p99", "max")}
        waits = {"picture": "close_to_picture_ms", "frame_to_picture": "picture_wait_ms"}
        for name, wait in waits.items():
            if all(each.get(wait) for each in self.verdicts):
                figures[f"{name}_p99_ms"] = worst(self.verdicts, wait, "p99")
        syncs = self.cluster.bare_writer.waits_ms(
            self.resumed_ns, self.resumed_ns + self.row.seconds * 10**9
        )
        figures |= {"bare_p99_ms": syncs[len(syncs) * 99 // 100], "bare_max_ms": syncs[-1]}
        return figures | {"cores": self.verdicts[0]["cluster"]["cores"]}

    def arrivals(self) -> list[tuple[Any, int]]:
        """The first instrument's complete frames, each with when one viewer had it."""
        seen = lines_of(self.first, "frames*.jsonl")
        frames = {each["seq"]: each for each in seen if each.get("complete") and each["close_ns"]}
        return [(frames[seq], at) for seq, at in seen[0]["arrivals"] if seq in frames]

    def slowest(self) -> list[str]:
        """Describes the three longest waits after the warm-up that are over a second apart."""
        left = [(frame, at) for frame, at in self.arrivals() if at > self.resumed_ns]
        faults = lines_of(self.first, "faults.jsonl")
        lines: list[str] = []
        while left and len(lines) < 3:
            frame, at = max(left, key=lambda each: each[1] - each[0]["close_ns"])
            left = [each for each in left if abs(each[1] - at) > 1e9]
            close = frame["close_ns"]
            stamps = itertools.accumulate([close, *(frame["stamps"][key] for key in STEPS)], max)
            steps = [end - start for start, end in itertools.pairwise(stamps)]
            took, step = max(zip(steps, STEPS.values(), strict=True))
            words = [
                f"{(at - close) / 1e6:.0f} ms at {(close - self.resumed_ns) / 1e9:.1f} s",
                f"{step} {took / 1e6:.0f}",
                f"bare writer {self.cluster.bare_writer.waits_ms(close, at)[-1]:.0f}",
            ]
            for fault in [each for each in faults if each["time_ns"] < at][-1:]:
                since = (at - fault["time_ns"]) / 1e9
                words.append(f"{since:.1f} s after {fault['kind']} {fault['name']}")
            lines.append(", ".join(words))
        return lines

    def catching_up(self) -> Figures:
        """Until the last window that was not live is complete."""
        arrivals = ((frame["close_ns"], at) for frame, at in self.arrivals())
        closed_ns, at_ns = max((close, at) for close, at in arrivals if at - close > LIVE_NS)
        since_ns = self.resumed_ns - self.row.silence * 1e9
        ledger = lines_of(self.first, "ledger.jsonl")
        events = sum(each["events"] for each in ledger if since_ns <= each["time_ns"] < closed_ns)
        seconds = (at_ns - self.resumed_ns) / 1e9
        return {"caught_up_s": seconds, "m_events_per_s": events / seconds / 1e6}


def config_of(row: Row, options: argparse.Namespace) -> Path:
    """A release may not know a later one's keys, so its own examples come first."""
    top = options.halvard.resolve().parents[1]
    usual = [top / "examples", top / "share/halvard/examples", REPOSITORY / "examples"]
    for folder in [options.examples] if options.examples else usual:
        if (file := Path(folder, f"{row.config}.toml")).exists():
            return file
    raise Failure(f"there is no example {row.config}.toml; give --examples")


def measure(row: Row, options: argparse.Namespace) -> Figures:
    with contextlib.ExitStack() as ends:
        scratch = options.memory if row.in_memory else options.disk
        cluster = Cluster(options.halvard, config_of(row, options), scratch, ends)
        compares = len(cluster.names) > 1 and (row.chaos or row.flood)
        calm = Play(cluster, replace(row, chaos=(), flood=""), options.seed) if compares else None
        play = Play(cluster, row, options.seed)
        figures = play.catching_up() if row.silence else play.waits()
        if calm:
            beside, alone = (worst(each.verdicts[1:], "wait_ms", "p99") for each in (play, calm))
            figures |= {"others_p99_ms": beside, "others_ratio": beside / alone}
        elif not row.in_memory and not row.chaos:
            ledgers = (lines_of(folder, "ledger.jsonl") for folder in play.folders.values())
            events = sum(line["events"] for ledger in ledgers for line in ledger)
            figures["bytes_an_event"] = cluster.written_bytes() / events
        first = play.verdicts[0]
        print("cores:", *(f"{role} {cost['cores']:.2f}" for role, cost in first["roles"].items()))
        stages = first["stages_ms"].items()
        print("p50, p99:", "; ".join(f"{s} {ms['p50']:.1f}, {ms['p99']:.1f}" for s, ms in stages))
        print("slowest:", "; ".join(play.slowest()))
        return figures


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="rows:\n" + "\n".join(f"  {name:17}{row.summary}" for name, row in ROWS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("rows", nargs="+", choices=ROWS, metavar="ROW")
    add("--halvard", type=Path, default=REPOSITORY / "build/halvard", help="the program")
    add("--examples", type=Path, help="the facility files, in place of the program's own")
    add("--whole-pulses", action="store_true", help="for a generator that has no packets")
    add("--seconds", type=int, help="how long to measure, in place of the row's own time")
    add("--rate", help="events a second, in place of the row's own rate")
    add("--seed", type=int, default=int(time.time()), help="by default a new one each time")
    add("--disk", type=Path, default=Path("/var/tmp"), help="where the data goes")
    add("--memory", type=Path, default=Path("/dev/shm"), help="the same, for rows in memory")
    return parser.parse_args()


def main(options: argparse.Namespace) -> bool:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    print("seed:", options.seed)
    results = []
    for name in options.rows:
        row = ROWS[name]
        row = replace(row, seconds=options.seconds or row.seconds, rate=options.rate or row.rate)
        try:
            figures = measure(replace(row, packets="") if options.whole_pulses else row, options)
            results.append(" ".join([name, *(f"{k}={v:.2f}" for k, v in figures.items()), "exact"]))
        except (Failure, OSError) as failure:
            results.append(f"{name} FAILED: {failure}")
    print(*results, sep="\n")
    return not any(" FAILED: " in result for result in results)


if __name__ == "__main__":
    sys.exit(0 if main(parse()) else 1)
