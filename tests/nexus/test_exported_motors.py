"""An export has what motors drive as their readings and the description of each pulse say."""

import tomllib

import h5py
import numpy as np
import pytest
from harness.program import wait_for
from harness.round_trips import END, FIRST, RoundTrip

BEAM = """
wavelength_start = 2
incident_energy = 20
ub = [[0.25, 0, 0], [0, 0.25, 0], [0, 0, 0.25]]
"""
MOTORS = """
sensor = [
  { name = "om", unit = "deg", drives = "omega", offset = 5, position = 10 },
  { name = "ei", unit = "meV", drives = "incident_energy", position = 20 },
  { name = "band", unit = "angstrom", drives = "wavelength_start", position = 2 },
]
"""
TURN = {"unit": "deg", "drives": "turn"}


def read(**values):
    return {name: (float(value), {}) for name, value in values.items()}


def by_pulse(trip):
    """For each pulse, the omega, energy and band that the file states, and whether it lagged."""
    stated, lagging = {}, set()
    with h5py.File(trip.file) as root:
        for period in root["entry/description_history"].values():
            keys = "goniometer", "incident_energy", "wavelength_start"
            pulses = range(period["first_pulse"][()], period["end_pulse"][()])
            stated |= dict.fromkeys(pulses, tuple(np.ravel(period[key])[0] for key in keys))
            for first, end in period.get("lagging_pulses", []):
                lagging.update(range(first, end))
    assert sorted(stated) == list(range(FIRST, END))
    return stated, lagging


def draft_of(trip):
    file = trip.file.with_suffix(".toml")
    said = trip.cluster.run("draft", trip.file, "--output", file).stderr
    return tomllib.loads(file.read_text())["instrument"][0], said


def test_motors_that_arrive_just_before_the_run_are_stated_where_they_are(start_cluster):
    trip = RoundTrip(start_cluster, BEAM, MOTORS)

    def wait_for_motors():
        wait_for(lambda: trip.view.state()["description_version"] > 0, "the motors' positions")

    readings = {FIRST - 1: read(om=50.001, ei=30, band=3), FIRST + 1: read(om=50)}
    trip.count(readings=readings, waits={170: wait_for_motors})
    stated, lagging = by_pulse(trip)
    assert (set(stated.values()), lagging) == ({(55, 30, 3)}, set())
    draft, _ = draft_of(trip)
    assert (draft["goniometer"], draft["incident_energy"]) == ([55, 0, 0], 30)


def test_a_sweep_is_logged_and_is_not_taken_for_a_fixed_angle(start_cluster):
    trip = RoundTrip(start_cluster, BEAM, MOTORS)
    readings = {pulse: read(om=pulse - FIRST) for pulse in range(FIRST, END)}
    trip.count(readings={60: read(om=10, ei=20, band=2)} | readings | {150: {"om": (None, {})}})
    stated, lagging = by_pulse(trip)
    assert (stated[FIRST], lagging) == ((5, 20, 2), set(range(FIRST + 1, END)))
    with h5py.File(trip.file) as root:
        logs = root["entry/description_history/period_0/motor_logs"]
        assert list(logs) == ["omega"]
        angles = [np.nan if pulse == 150 else pulse - FIRST + 5 for pulse in readings]
        np.testing.assert_array_equal(logs["omega/value"], angles)
        assert logs["omega/time"][()] == pytest.approx(np.arange(END - FIRST) / 60)
    draft, said = draft_of(trip)
    assert "goniometer" not in draft
    assert "the crystal changes" in said
    trip.play()
    fixed = {"sensor/om": {"unit": "deg"}, "goniometer": {"goniometer": [5, 0, 0]}}
    trip.view.set_description(fixed)
    assert "the omega changes during the file's run" in trip.refusal()
    trip.load_in_scippnexus()


@pytest.mark.parametrize(
    ("first", "later", "angles"),
    [
        (', drives = "turn", position = 20', TURN | {"offset": 20}, [20, 40]),
        (', drives = "turn", position = 20', {"unit": "deg"}, [20, 0]),
        ("", TURN, [0, 20]),
        (None, TURN, [0, 20]),
    ],
    ids=["offset", "no longer a motor", "becomes a motor", "new sensor"],
)
def test_a_banks_log_follows_a_change_of_its_motor(start_cluster, first, later, angles):
    name = "other" if first is None else "arm"
    sensor = f'sensor = [{{ name = "{name}", unit = "deg"{first or ""} }}]'
    trip = RoundTrip(start_cluster, rest=sensor)
    trip.view.set_description({"sensor/arm": later}, at=FIRST + 60)
    trip.count(readings={FIRST + 60 if first is None else 60: read(arm=20)})
    with h5py.File(trip.file) as root:
        moves = root["entry/instrument/a/transformations"]
        assert list(moves["turn/value"]) == angles
        assert moves["turn/time"][()] == pytest.approx([0, 1])
        assert moves["undo_turn"][()] == -angles[0]
        assert "a" in root["entry/description_history/period_1/banks"]
    trip.load_in_scippnexus()


def test_a_bank_whose_motor_is_zeroed_is_listed_where_it_stays(start_cluster):
    arm = 'sensor = [{ name = "arm", unit = "deg", drives = "turn", position = 20 }]'
    trip = RoundTrip(start_cluster, rest=arm)
    trip.view.set_description({"sensor/arm": TURN | {"offset": 20}}, at=FIRST + 60)
    trip.count(readings={60: read(arm=20), FIRST + 60: read(arm=0)})
    with h5py.File(trip.file) as root:
        later = root["entry/description_history/period_1/banks/a/x_pixel_offset"][()]
        assert later == pytest.approx(root["entry/instrument/a/x_pixel_offset"][()])
