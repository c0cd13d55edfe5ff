"""Names and numbers that happen to equal others are still taken for what they are."""

import halvard
import numpy as np
import pytest
from harness.program import wait_for
from harness.round_trips import RoundTrip

KEYS = """
incident_energy = 20
sensor = [
  { name = "period", unit = "s" },
  { name = "ei", unit = "meV", drives = "incident_energy" },
]
histogram = [{ name = "p", axes = [{ sensor = "period", range = [0, 1], bins = 10 }] }]
"""
CENTRES = [0.05, 0.15, 0.25, 0.35, 0.45, 0.55, 0.65, 0.75, 0.85, 0.95]


@pytest.fixture(scope="module")
def view(start_shared_cluster):
    """Each bin of `p` has 12 pulses of 8 counts."""
    trip = RoundTrip(start_shared_cluster, rest=KEYS)
    readings = {pulse: {"period": (CENTRES[pulse % 10], {})} for pulse in range(61, 240)}

    def wait_for_motor():
        wait_for(lambda: trip.view.state()["description_version"] > 0, "the motor's position")

    trip.count(readings={60: {"ei": (30.0, {})}} | readings, waits={89: wait_for_motor})
    return trip.view


def test_a_sensor_called_period_has_the_centres_of_any_sensor(view):
    assert view.curve("p", run=1).centres == pytest.approx(CENTRES)


def test_numpys_true_is_true(view):
    assert view.curve("p", run=1, density=np.True_).recipe["density"] is True


def test_a_range_has_the_bins_whose_centres_are_its_ends(view):
    counts = [view.scan([1], histogram="p", within=(one, one))["counts"][0] for one in CENTRES]
    assert counts == [96] * 10


def test_the_files_own_energy_is_refused_while_its_motor_is_elsewhere(view):
    parts = {"energy": {"incident_energy": 20}}
    with pytest.raises(halvard.HalvardError, match="'ei' drives incident_energy"):
        view.reduce("r", run=1, parts=parts)
    with pytest.raises(halvard.RefusedError, match="'ei' drives incident_energy"):
        view.set_description(parts)
    view.reduce("s", run=1, parts=parts | {"sensor/ei": {"unit": "meV"}})
    view.reduce("t", run=1, parts={"energy": {"incident_energy": 30}})
