"""Corrects the ratio of two runs for a detector's dead time, in each bin of time of flight.

Usage: dead_time.py INSTRUMENT HISTOGRAM RUN DIRECT_BEAM_RUN MICROSECONDS

The histogram counts all of one detector, which is blind for that long after each count.
"""

import sys

import halvard
import numpy as np

name, histogram = sys.argv[1:3]
run, direct, dead_us = int(sys.argv[3]), int(sys.argv[4]), float(sys.argv[5])
instrument = halvard.connect(name)


def live_part(spectrum: halvard.Histogram) -> np.ndarray:
    open_us = np.diff(spectrum.edges) * spectrum.exposure.good_pulses
    return 1 - spectrum.counts.sum(axis=0) * dead_us / open_us


own, beam = (instrument.histogram(histogram, run=one) for one in (run, direct))
instrument.publish("dead_time", live_part(beam) / live_part(own), of=[own, beam])

for words, more in ("as counted", {}), ("corrected", {"factor": "dead_time"}):
    ratio = instrument.curve(histogram, run=run, reference=direct, **more)
    print(f"{words}: {np.nanmean(ratio.values):.4f}")
