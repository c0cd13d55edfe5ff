#!/usr/bin/env python3
"""Measures scans, run files and reductions on one machine, as speed_rows.py does the live path.

Each row starts its clusters, has every count checked, deletes the data, and prints one line.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import signal
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import median, quantiles
from typing import Any

from speed_rows import PATIENCE_SECONDS, REPOSITORY, Child, Cluster, Failure, Figures, Play, Row

Options = argparse.Namespace
Span = tuple[int, int]

WARM_UP_SECONDS = 3
PERIOD_NS = 1e9 / 60
PROCESSES = "processes = { workers = 200, nodes = 40 }"
SAMPLES = {
    "diffractometer": "silicon",
    "sans": "spheres",
    "reflectometer": "magnetic-film",
    "spectrometer": "magnons",
}
REDUCTIONS = {
    "pattern": ["--axis=d_spacing:0.3:2:4000"],
    "groups": ["--axis=d_spacing:0.3:2:4000", "--groups-per-bank=16"],
    "pixels": [],
    "map": ["--axis=tof:0:16000:200", "--axis=d_spacing:0.3:2:1000"],
}


def described(example: str, key: str, ends: contextlib.ExitStack) -> Path:
    """A copy of the example's file, with one more key."""
    text = (REPOSITORY / f"examples/{example}.toml").read_text()
    copy = Path(ends.enter_context(tempfile.TemporaryDirectory()), "facility.toml")
    copy.write_text(text.replace("pulse_hz", f"{key}\npulse_hz", 1))
    return copy


class Powder:
    """The reference instrument, with its beam and a viewer."""

    def __init__(self, options: Options, ends: contextlib.ExitStack, files: bool) -> None:
        self.options = options
        folder = Path(ends.enter_context(tempfile.TemporaryDirectory(dir=options.files)))
        config = described("powder", f'export = "{folder}/{{run}}.nxs"' if files else "", ends)
        self.cluster = Cluster(options.halvard, config, options.disk, ends)
        client = tomllib.loads((self.cluster.top / "data/client.toml").read_text())["client"]
        self.gateway = http.client.HTTPConnection(client["gateways"][0].removeprefix("http://"))
        ends.callback(self.gateway.close)
        self.headers = {
            "Content-Type": "application/json",
            "Authorization": f"Bearer {client['token']}",
        }
        self.start("frames.jsonl", "watch", "powder", "--json")

    def start(self, log: str, *words: object) -> Child:
        return self.cluster.start(self.cluster.top / log, *words, self.cluster.option)

    def beam(self) -> Child:
        words = ("--rate", self.options.rate, "--seed", self.options.seed, "--packets=1000,12000")
        child = self.start("beam.log", "generate", "powder", *words)
        self.cluster.until(lambda: False, WARM_UP_SECONDS)
        return child

    def request(self, path: str, body: Any = None) -> Any:
        method, text = ("POST", json.dumps(body)) if body else ("GET", None)
        # The gateway closes a connection that has been idle.
        self.gateway.close()
        self.gateway.request(method, f"/api/instruments/powder{path}", text, self.headers)
        with self.gateway.getresponse() as reply:
            if reply.status != http.client.OK:
                raise Failure(f"{path}: {reply.read().decode()}")
            return json.load(reply)

    def start_run(self, seconds: float, **more: object) -> int:
        command = {"command": "start_run", "id": time.time_ns(), "preset": {"seconds": seconds}}
        return int(self.request("/commands", command | self.request("/ticket") | more)["run"])

    def record(self, run: int, has: Callable[[Any], object]) -> Any:
        def is_there() -> bool:
            found[:] = [self.request(f"/runs/{run}?wait=5")]
            return bool(has(found[0]))

        found: list[Any] = []
        if not self.cluster.until(is_there, PATIENCE_SECONDS):
            raise Failure(f"run {run} is not done: {found[0]['state']}, {found[0]['file']}")
        return found[0]

    def finished(self, run: int) -> Any:
        return self.record(run, lambda record: record["state"] == "finished")

    def audited(self, run: int) -> Any:
        record = self.record(run, lambda record: record["audit"] != "pending")
        if record["audit"] != "equal":
            raise Failure(f"NOT EXACT: the audit of run {run} is {record['audit']}")
        return record

    def filed(self, run: int) -> Any:
        record = self.record(run, lambda record: "path" in (record["file"] or {}))
        if not self.record(run, lambda record: record["recount"])["recount"]["equal"]:
            raise Failure(f"NOT EXACT: the recount of run {run} differs")
        return record

    def waits_ms(self, spans: list[Span]) -> tuple[float, float]:
        """The median and the p99, from the close of each window in the spans to its frame."""
        lines = (self.cluster.top / "frames.jsonl").read_text().splitlines()[:-1]
        frames = (json.loads(line) for line in lines if line.startswith("{"))
        waits = [
            (frame["stamps"]["served_ns"] - frame["close_ns"]) / 1e6
            for frame in frames
            if frame["complete"] and any(a <= (frame["close_ns"] or 0) < b for a, b in spans)
        ]
        if len(waits) < 2:
            raise Failure("no frames came")
        return median(waits), quantiles(waits, n=100, method="inclusive")[-1]


@contextlib.contextmanager
def powder(options: Options, files: bool = False) -> Iterator[Powder]:
    with contextlib.ExitStack() as ends:
        yield Powder(options, ends, files)


def compared(alone: tuple[float, float], beside: tuple[float, float]) -> Figures:
    names = ("alone_p50_ms", "alone_p99_ms", "p50_ms", "p99_ms", "p99_ratio")
    return dict(zip(names, (*alone, *beside, beside[1] / alone[1]), strict=True))


def scan(options: Options, points: Callable[[Powder], list[int]]) -> Figures:
    """Makes the same scan without files, and then with them."""
    figures, waits = {}, []
    for files in False, True:
        with powder(options, files) as lab:
            beam = lab.beam()
            ids = points(lab)
            lab.finished(ids[-1])
            beam.terminate()
            runs = [lab.audited(run) for run in ids]
            waits.append(lab.waits_ms([(runs[0]["start_ns"], runs[-1]["end_ns"])]))
            gaps = [b["start_ns"] - a["end_ns"] - PERIOD_NS for a, b in itertools.pairwise(runs)]
            figures["between_ms" if files else "alone_between_ms"] = median(gaps) / 1e6
            if files:
                delays = [lab.filed(run["id"])["file"]["time_ns"] - run["end_ns"] for run in runs]
                figures |= {"file_s": median(delays) / 1e9, "slowest_file_s": max(delays) / 1e9}
    return figures | compared(*waits)


def files_row(options: Options) -> Figures:
    """Queued points of 2 s, so that every event goes into a file"""
    count = max(options.seconds // 2, 2)
    return scan(options, lambda lab: [lab.start_run(2, queue=True) for _ in range(count)])


def loop_row(options: Options) -> Figures:
    """Points of 0.25 s, by the requests that Python's `count` makes"""
    count = options.seconds * 3
    return scan(
        options, lambda lab: [lab.finished(lab.start_run(0.25))["id"] for _ in range(count)]
    )


def reduce_row(options: Options) -> Figures:
    """Reductions in M events/s, live frames beside them, and a backfill"""

    def reduce(kind: str) -> float:
        done = lab.cluster.ask("reduce", "powder", kind, "--run=1", "--replace", *REDUCTIONS[kind])
        return float(done["events"] / done["seconds"] / 1e6)

    with powder(options) as lab:
        beam = lab.beam()
        lab.audited(lab.start_run(options.seconds))
        beam.terminate()
        lab.cluster.until(lambda: False, WARM_UP_SECONDS)
        figures = {kind: median(reduce(kind) for _ in range(3)) for kind in REDUCTIONS}
        beam, run = lab.beam(), lab.start_run(3600)
        spans: list[Span] = []
        rates = []
        for reducing in False, True, False, True:
            began = time.time_ns()
            while time.time_ns() < began + options.seconds * 0.4e9:
                rates += [reduce("pattern")] if reducing else []
                lab.cluster.until(lambda: False, 0)
            spans.append((began, time.time_ns()))
        began = time.time_ns()
        lab.cluster.ask("histogram", "add", "powder", "more", "--backfill", *REDUCTIONS["pattern"])
        events = lab.cluster.ask("run", "stop", "powder")["exposure"]["events"]
        figures |= {
            "beside_live": median(rates),
            "backfill": events / (time.time_ns() - began) * 1e3,
        }
        beam.terminate()
        for one in 1, run:
            if not lab.cluster.ask("recount", "powder", "--run", one)["equal"]:
                raise Failure(f"NOT EXACT: the recount of run {one} differs")
        return figures | compared(lab.waits_ms(spans[::2]), lab.waits_ms(spans[1::2]))


def examples_row(options: Options) -> Figures:
    """Each example's p99 on as many workers as the reference instrument, and the ratio"""
    figures: Figures = {}
    for name in "powder", *SAMPLES:
        traffic = (f"--sample={SAMPLES[name]}",) if name in SAMPLES else ()
        row = Row(name, rate=options.rate, traffic=traffic, seconds=options.seconds)
        with contextlib.ExitStack() as ends:
            config = described(name, PROCESSES if name in SAMPLES else "", ends)
            play = Play(Cluster(options.halvard, config, options.disk, ends), row, options.seed)
            figures[f"{name}_p99_ms"] = play.waits()["p99_ms"]
        if name in SAMPLES:
            figures[f"{name}_ratio"] = figures[f"{name}_p99_ms"] / figures["powder_p99_ms"]
    return figures


ROWS = {"files": files_row, "loop": loop_row, "reduce": reduce_row, "examples": examples_row}


def parse() -> Options:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="rows:\n" + "\n".join(f"  {name:10}{row.__doc__}" for name, row in ROWS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("rows", nargs="+", choices=ROWS, metavar="ROW")
    add("--halvard", type=Path, default=REPOSITORY / "build/halvard", help="the program")
    add("--seconds", type=int, default=12, help="about how long each measurement lasts")
    add("--rate", default="40M", help="events a second")
    add("--seed", type=int, default=int(time.time()), help="by default a new one each time")
    add("--disk", type=Path, default=Path("/var/tmp"), help="where the data goes")
    add("--files", type=Path, default=Path("/var/tmp"), help="where the runs' files go")
    return parser.parse_args()


def main(options: Options) -> bool:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    print("seed:", options.seed)
    passed = True
    for name in options.rows:
        try:
            figures = ROWS[name](options)
            print(name, *(f"{k}={v:.2f}" for k, v in figures.items()), "exact", flush=True)
        except (Failure, OSError) as failure:
            print(f"{name} FAILED: {failure}", flush=True)
            passed = False
    return passed


if __name__ == "__main__":
    sys.exit(0 if main(parse()) else 1)
