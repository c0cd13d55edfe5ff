"""How fast one Python process sends events: `source_bench.py INSTRUMENT SOURCE [SECONDS]`.

It needs a running cluster that nothing else is feeding, and plays the timing system itself.
"""

import sys
import time

import numpy as np
from halvard.source import Source

PULSE_EVENTS = 500_000


def main(instrument: str, name: str, seconds: str = "5") -> None:
    random = np.random.default_rng(1)
    pixels = random.integers(1, 8193, PULSE_EVENTS, dtype=np.uint32)
    tofs_ns = random.integers(0, 16_000_000, PULSE_EVENTS, dtype=np.int32)
    with Source(instrument, name) as detector, Source(instrument, "timing") as timing:
        pulse = max(detector.standing.closed, timing.standing.closed)
        start = time.monotonic()
        while time.monotonic() < start + float(seconds):
            timing.send_pulse(pulse)
            detector.send_events(pulse, pixels, tofs_ns, last=True)
            pulse += 1
        detector.flush()
        rate = detector.saved_events / (time.monotonic() - start)
    print(f"{rate / 1e6:.0f} M events/s acknowledged")


if __name__ == "__main__":
    main(*sys.argv[1:])
