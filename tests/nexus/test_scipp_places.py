"""The places and the mask that `to_scipp` gives a run's image are those of the whole run."""

import json

from harness.program import wait_for
from harness.round_trips import SENSORS, RoundTrip
from harness.with_scipp import run_with_scipp

IMAGE = '\nhistogram = [{ name = "image" }]\n'
CONTEXT = """
import json, halvard
halvard._context._PATIENCE = 60
arrays = [halvard.connect("x").histogram(name, run=1).to_scipp() for name in {}]
print(json.dumps([["position" in one.coords, sorted(one.masks)] for one in arrays]))
"""


def test_a_backfilled_image_has_the_places_and_mask_of_all_its_pulses(start_cluster):
    trip = RoundTrip(start_cluster, rest=SENSORS + IMAGE)
    trip.view.move_bank("a", distance=3, two_theta=[10, 20], at=140)
    trip.view.set_mask([7], at=140)
    trip.count(waits={170: lambda: trip.view.set_histogram("second", backfill=True)})
    wait_for(lambda: trip.view.histogram("second", run=1).complete, "the backfill")
    said = run_with_scipp(trip.cluster, CONTEXT.format(["image", "second"]))
    assert json.loads(said) == [[False, ["partly_masked"]]] * 2


def test_a_run_has_places_if_its_motor_stood_still(start_cluster):
    arm = 'sensor = [{ name = "arm", unit = "deg", drives = "turn", position = 10 }]'
    trip = RoundTrip(start_cluster, rest=arm + IMAGE)
    trip.count(readings={60: {"arm": (10.0, {})}})
    assert json.loads(run_with_scipp(trip.cluster, CONTEXT.format(["image"]))) == [[True, []]]
