"""Exports, read by the rules of Mantid's LoadEventNexus. It knows of no band and no flipper."""

import h5py
import numpy as np
import pytest
from harness.exported_events import listed_pulses, periods_in_mantid
from harness.round_trips import END, FIRST, RoundTrip

BAND = "wavelength_start = 2.4\nperiod_distance = 50\n"
SKIPPING = BAND + "pulse_stride = 2\npulse_phase = 1\n"


@pytest.mark.parametrize("keys", ["", BAND, SKIPPING], ids=["plain", "band", "skipping"])
def test_flights_and_periods_are_read_as_they_were_counted(start_cluster, keys):
    trip = RoundTrip(start_cluster, keys)
    vetoes, skipped = {120, 121, 170}, {150, 151}
    trip.count(vetoes=vetoes, skipped=skipped, periods=lambda pulse: pulse // 4 % 3)
    live = trip.assert_replays()
    good = np.array(sorted(set(range(FIRST, END)) - vetoes - skipped))
    with h5py.File(trip.file) as root:
        entry = root["entry"]

        def spectrum(path):
            return np.histogram(entry[path]["event_time_offset"], 80, (0, 160e6))[0].tolist()

        assert [spectrum("a_events"), spectrum("b_events")] == live["tof", "bins"]
        assert spectrum("m") == np.ravel(live["beam", "bins"]).tolist()
        periods, charges = periods_in_mantid(entry)
        pulses = np.concatenate([listed_pulses(entry[f"{bank}_events"]) for bank in "ab"])
        assert np.bincount(periods[pulses])[1:].tolist() == np.ravel(live["spin", "bins"]).tolist()
        assert charges.tolist() == np.bincount(good // 4 % 3).tolist()
    trip.load_in_scippnexus()


def test_a_slow_neutron_is_listed_under_the_pulse_that_made_it(start_cluster):
    trip = RoundTrip(start_cluster, SKIPPING)
    trip.count(vetoes=[141])
    with h5py.File(trip.file) as root:
        made_by = root["entry/DASlogs/pulse_id/value"][()][listed_pulses(root["entry/a_events"])]
    in_use = set(range(FIRST, END - 4, 2)) - {141}
    assert in_use <= set(made_by.tolist()) <= in_use | {END - 4}


def test_a_run_of_several_periods_replays_though_all_its_pulses_were_vetoed(start_cluster):
    trip = RoundTrip(start_cluster)
    trip.count(vetoes=range(FIRST, END), periods=lambda pulse: pulse % 2)
    assert trip.assert_replays()["counts"] == 0
