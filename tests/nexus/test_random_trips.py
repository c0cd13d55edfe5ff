"""Runs with random mixes of features are exported, replayed, and loaded in scippnexus."""

import os
import random

import pytest
from harness.round_trips import END, FIRST, LAST, RoundTrip, time_of

BANDS = [
    "",
    "wavelength_start = 2.4\nperiod_distance = 50\n",
    "wavelength_start = 2.4\nwavelength_end = 3.2\nperiod_distance = 30\n",
    "wavelength_start = 2.4\npulse_stride = 2\npulse_phase = 1\nperiod_distance = 30\n",
]


def stretches(draw, most):
    """Pulses around the run, in a few short stretches that favour its ends."""
    begins = [FIRST - 3, END - 3, *(draw.randrange(FIRST - 10, END) for _ in range(4))]
    chosen = draw.sample(begins, draw.randint(0, most))
    return {begin + at for begin in chosen for at in range(draw.randint(1, 8))}


def draw_readings(draw):
    readings = {}
    for pulse in draw.sample(range(60, LAST), draw.randint(0, 16)):
        remarks = draw.choice([{}, {}, {"alarm": "minor"}, {"time_ns": time_of(-1000)}])
        readings[pulse] = draw.choice(
            [
                {"t": (float(pulse), remarks)},
                {"t": (float(pulse), {})},
                {"t": (None, {})},
                {"label": (draw.choice(["Si", "", "Ångström", 3.0]), {})},
            ]
        )
    return readings


@pytest.mark.parametrize("seed", range(int(os.environ.get("HALVARD_TRIP_SEEDS", "8"))))
def test_an_export_loads_and_replays_as_its_run(start_cluster, seed):
    draw = random.Random(seed)
    trip = RoundTrip(start_cluster, BANDS[seed % 4] + draw.choice(["", "veto_mask = 1\n"]))
    view = trip.view
    for number, pulse in enumerate(sorted(draw.sample(range(FIRST, END), draw.randint(0, 4)))):
        (view.resume if number % 2 else view.pause)(1, at=pulse)
    for pulse in draw.sample(range(FIRST - 10, END), draw.randint(0, 3)):
        view.set_mask(draw.sample(range(1, 9), draw.randint(0, 3)), at=pulse)
    view.set_mask([], at=END)
    length = draw.choice([1, 7, 1000])
    trip.count(
        vetoes=stretches(draw, 3),
        skipped=stretches(draw, 3),
        lost=stretches(draw, 2),
        periods=lambda pulse: pulse // length % 3,
        readings=draw_readings(draw),
    )
    trip.assert_replays()
    assert view.state()["mask"] == []
    trip.load_in_scippnexus()
