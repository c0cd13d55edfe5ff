"""How long a normalised HKL slice of a rotation scan takes, on 524,288 pixels.

PYTHONPATH=python/src /usr/bin/python3 tests/e2e/scan_bench.py [ANGLES]
"""

import contextlib
import json
import sys
import time

import halvard
import numpy as np
from harness.cluster import Cluster

PIXELS = 1024 * 512
FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 10
ub = [[0.25, 0, 0], [0, 0.25, 0], [0, 0, 0.25]]
processes = { workers = 4, nodes = 2 }
bank = [{ name = "a", width = 1024, height = 512, first_id = 0, distance = 0.5, two_theta = [20, 160], pixel_height = 0.0008 }]
monitor = [{ name = "m", flight_path = 9 }]
histogram = [
  { name = "h0l", where = { k = [-0.05, 0.05] }, axes = [{ quantity = "l", range = [-8, 8], bins = 160 }, { quantity = "h", range = [-8, 8], bins = 160 }] },
  { name = "m", axis = "wavelength", range = [0.5, 3.5], bins = 60, monitor = "m" },
]
"""  # noqa: E501
NS_PER_ANGSTROM_METRE = 1 / 3.956034006e-6


def take(view, sources, point, omega, random):
    first = 600 + 6 * point
    view.set_description({"goniometer": {"goniometer": [omega, 0, 0]}}, at=first)
    run = view.start_run(at=first, seconds=0.1, fields={"scan": "turn"})
    for pulse in range(first, first + 6):
        sources["timing"].send_pulse(pulse, charge_uah=1)
        for name, metres in ("a", 10.5), ("m", 9):
            times_ns = (0.6 + 2.8 * random.beta(3, 3, 20_000)) * metres * NS_PER_ANGSTROM_METRE
            pixels = random.integers(PIXELS, size=times_ns.size) if name == "a" else None
            sources[name].send_events(pulse, pixels, times_ns.astype(np.int32), last=True)
    for source in sources.values():
        source.flush()
    return run


def seconds_for(ask, angles):
    began = time.monotonic()
    assert len(ask().runs) == angles
    return round(time.monotonic() - began, 3)


def main(angles):
    random = np.random.default_rng()
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(contextlib.closing(Cluster(FACILITY)))
        cluster.start()
        view = halvard.connect("x", cluster.client_file)
        sources = {
            name: stack.enter_context(
                halvard.Source(
                    "x", name, cluster.client_file, program=cluster.program, follow_timing=False
                )
            )
            for name in ("timing", "a", "m")
        }
        asks = {
            "counts": lambda: view.histogram("h0l", scan="turn"),
            "slice": lambda: view.curve("h0l", scan="turn", incident="m"),
        }
        figures = {}
        for stage, points in ("first", range(angles - 1)), ("one_run_more", [angles - 1]):
            runs = [take(view, sources, point, 360 * point / angles, random) for point in points]
            view.wait_for_run(runs[-1])
            for name, ask in asks.items():
                figures[f"{name}_{stage}_s"] = seconds_for(ask, runs[-1])
        figures |= {f"{name}_again_s": seconds_for(ask, angles) for name, ask in asks.items()}
        print(json.dumps(figures))


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 360)
