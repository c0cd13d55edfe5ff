"""Times a scan's points and their files, with real processes.

    /usr/bin/python3 tests/e2e/scan_bench.py powder --rate 40M --seconds 0.25 --points 20

With `--queue` the points are queued, so that every event is exported. `--no-export` is for
comparing the frames' waits. The data and the files go to the temporary directory.
"""

import argparse
import itertools
import tempfile
import time

import halvard
import numpy as np
from harness.cluster import Cluster
from harness.program import ROOT


def show(what: str, seconds: list[float]) -> None:
    median, p99, most = 1e3 * np.percentile(seconds, [50, 99, 100])
    print(f"{what:32} median {median:6.0f} ms  p99 {p99:6.0f} ms  most {most:6.0f} ms")


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    instrument = halvard.connect(cluster.name, cluster.client_file)
    period_s = 1 / instrument.description["pulse_hz"]
    cluster.start_generator(
        6 + options.points * (options.seconds + 0.3), rate=options.rate, run=False
    )
    next(instrument.windows())
    time.sleep(2)
    watcher = cluster.watch()
    if options.queue:
        ids = [
            instrument.start_run(seconds=options.seconds, queue=True) for _ in range(options.points)
        ]
    else:
        ids = [
            instrument.count(seconds=options.seconds, timeout=30).id for _ in range(options.points)
        ]
    instrument.wait_for_run(ids[-1], timeout=30 + options.points * options.seconds)
    for run in [] if options.no_export else ids:
        instrument.wait_for_file(run, timeout=60)
    runs = [instrument.run(run) for run in ids]
    print(f"{len(runs)} points of {runs[0].exposure.events / 1e6:.2f} M events")
    gaps = [(one.start_ns - last.end_ns) / 1e9 - period_s for last, one in itertools.pairwise(runs)]
    show("a point's end to the next's start", gaps)
    if not options.no_export:
        show(
            "a point's end to its file",
            [(one.file["time_ns"] - one.end_ns) / 1e9 - period_s for one in runs],
        )
    frames = [one for one in watcher.records() if one["complete"] and one["run"]]
    show(
        "a window's close to its frame",
        [(one["stamps"]["served_ns"] - one["close_ns"]) / 1e9 for one in frames],
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("example")
    parser.add_argument("--rate", default="1M")
    parser.add_argument("--seconds", type=float, default=0.25)
    parser.add_argument("--points", type=int, default=20)
    parser.add_argument("--queue", action="store_true")
    parser.add_argument("--no-export", action="store_true")
    parser.add_argument("--files", help="where the files go instead, such as another disk")
    options = parser.parse_args()
    text = (ROOT / "examples" / f"{options.example}.toml").read_text()
    with tempfile.TemporaryDirectory(dir=options.files) as folder:
        if not options.no_export:
            text = text.replace("pulse_hz", f'export = "{folder}/{{run}}.nxs"\npulse_hz', 1)
        cluster = Cluster(text)
        try:
            measure(cluster.start(), options)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
