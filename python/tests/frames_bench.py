"""How fast Python takes whole frames: frames_bench.py [INSTRUMENT [WINDOWS]], while it is live."""

import itertools
import sys
import time

import halvard
import numpy as np


def main(name="powder", count="60"):
    instrument = halvard.connect(name)
    names = [histogram["name"] for histogram in instrument.state()["histograms"]]
    windows = instrument.windows(*names, timeout=10)
    bins = sum(histogram.counts.size for histogram in next(windows).histograms.values())
    began, used, waits = time.monotonic(), time.process_time(), []
    for frame in itertools.islice(windows, int(count)):
        closed_ns = frame.time_ns + 1e9 * frame.pulses / instrument.description["pulse_hz"]
        waits.append((time.time_ns() - closed_ns) / 1e6)
    seconds = time.monotonic() - began
    print(f"{len(waits) / seconds:.1f} windows/s of {bins} bins")
    print(f"{(time.process_time() - used) / seconds:.2f} cores")
    print(f"close to arrays: p50 {np.median(waits):.0f} ms, max {max(waits):.0f} ms")


if __name__ == "__main__":
    main(*sys.argv[1:])
