"""An export's log ends with the reading that frames have in force."""

import time

import h5py
import numpy as np
import pytest

SECOND = 10**9


def export(stepped, tmp_path, readings):
    """Each is a value, and its time in seconds before its pulse's or None. All have one pulse."""
    name = next(one["source"] for one in stepped.instrument.description["sensors"])
    run = stepped.instrument.start_run(seconds=0.2)
    # Timing stands for a minute from now.
    now = time.time_ns() + 60 * SECOND
    with stepped.source(name, follow_timing=False) as sample:
        for value, before in readings:
            time_ns = None if before is None else now - round(before * SECOND)
            sample.send_reading("temperature", value, pulse=stepped.pulse, time_ns=time_ns)
    stepped.timing.send_pulse(stepped.pulse, charge_uah=1, time_ns=now)
    stepped.pulse += 1
    stepped.play(23)
    log = exported_log(stepped, tmp_path, run)
    assert stepped.shown()["in_force"]["temperature"] == readings[-1][0]
    return log


@pytest.mark.parametrize(
    ("readings", "times"),
    [
        pytest.param([(300, 90), (None, None), (4.2, 5)], [-90, -5, -5], id="undated in a stop"),
        pytest.param([(300, 90), (None, None), (4.2, 80)], [-90, -80, -80], id="dated long before"),
        pytest.param([(300, -0.01), (4.2, None)], [0.01, 0.01], id="undated within the pulse"),
        pytest.param([(300, 2), (4.2, 3)], [-2, 0], id="dated backwards"),
        pytest.param([(1, -2), (2, -3), (3, 3600), (4, -4)], [2, 3, 3, 4], id="wild in a stop"),
        pytest.param([(1, 4), (2, 5), (3, 3), (4, 2)], [-4, -3, -3, -2], id="one of many"),
    ],
)
def test_readings_of_one_pulse_are_exported_as_they_were_saved(stepped, tmp_path, readings, times):
    values, exported = export(stepped, tmp_path, readings)
    np.testing.assert_array_equal(values, np.array([value for value, _ in readings], float))
    np.testing.assert_allclose(exported, times, atol=1e-6)


@pytest.mark.parametrize("change", ["removal", "unit"])
def test_a_reading_ends_where_its_sensor_does(stepped, tmp_path, change):
    instrument, first = stepped.instrument, stepped.pulse
    run = instrument.start_run(seconds=0.4)
    with stepped.source(instrument.description["sensors"][0]["source"], follow_timing=False) as one:
        one.send_reading("temperature", 300, pulse=first + 1)
    stepped.play(12)
    if change == "unit":
        at = instrument.add_sensor("temperature", "mK")
    else:
        at = instrument.remove_sensor("temperature")
    stepped.play(24)
    instrument.wait_for_run(run)
    assert "temperature" not in stepped.shown()["in_force"]
    stepped.cluster.run("export", "x", "--run", run, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        log, pulses = root["entry/DASlogs/temperature"], root["entry/DASlogs/pulse_id"]
        np.testing.assert_array_equal(log["value"], [300, np.nan])
        assert log["value_valid"][:].tolist() == [1, 0]
        assert log["time"][1] == pulses["time"][at - first]


def exported_log(stepped, tmp_path, run):
    stepped.instrument.wait_for_run(run)
    stepped.cluster.run("export", "x", "--run", run, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        log = root["entry/DASlogs/temperature"]
        return log["value"][:], log["time"][:]


def test_a_reading_that_was_ahead_of_timing_ends_with_its_sensor(stepped, tmp_path):
    instrument, first = stepped.instrument, stepped.pulse
    run = instrument.start_run(seconds=0.4)
    with stepped.source(instrument.description["sensors"][0]["source"], follow_timing=False) as one:
        one.send_reading("temperature", 300, pulse=first + 1)
        one.send_reading("temperature", 301, pulse=first + 17)
    stepped.play(12)
    assert instrument.remove_sensor("temperature") < first + 17
    stepped.play(24)
    values, _ = exported_log(stepped, tmp_path, run)
    assert "temperature" not in stepped.shown()["in_force"]
    np.testing.assert_array_equal(values, [300, np.nan, 301, np.nan])


def test_an_outage_is_kept_though_timings_clock_is_ahead(stepped, tmp_path):
    instrument, first = stepped.instrument, stepped.pulse
    run = instrument.start_run(seconds=0.2)
    start_ns = time.time_ns() + 600 * SECOND
    with stepped.source(instrument.description["sensors"][0]["source"], follow_timing=False) as one:
        one.send_reading("temperature", 300, pulse=first + 1, time_ns=start_ns + SECOND)
        one.send_reading("temperature", None, pulse=first + 3)
        one.send_reading("temperature", 300, pulse=first + 6, time_ns=start_ns + SECOND)
    for at in range(8):
        stepped.timing.send_pulse(first + at, charge_uah=1, time_ns=start_ns + at * SECOND)
    stepped.pulse += 8
    stepped.play(16)
    values, times = exported_log(stepped, tmp_path, run)
    np.testing.assert_array_equal(values, [300, np.nan, 300])
    np.testing.assert_allclose(times, [1, 3, 6], atol=1e-6)


def test_a_reading_dated_far_ahead_does_not_outlast_the_next_of_its_pulse(stepped, tmp_path):
    values, times = export(stepped, tmp_path, [(111, -3600), (300, 2)])
    np.testing.assert_array_equal(values, [111, 300])
    np.testing.assert_allclose(times, [-2, -2], atol=1e-6)


@pytest.mark.parametrize("undated", [0, 2])
def test_an_undated_reading_goes_by_the_clock_of_those_around_it(stepped, tmp_path, undated):
    instrument, first = stepped.instrument, stepped.pulse
    run = instrument.start_run(seconds=0.2)
    start_ns = time.time_ns() + 600 * SECOND
    with stepped.source(instrument.description["sensors"][0]["source"], follow_timing=False) as one:
        for at in range(10):
            time_ns = None if at == undated else start_ns + (at - 5) * SECOND
            one.send_reading("temperature", at, pulse=first + at, time_ns=time_ns)
    for at in range(12):
        stepped.timing.send_pulse(first + at, charge_uah=1, time_ns=start_ns + at * SECOND)
    stepped.pulse += 12
    stepped.play(12)
    values, times = exported_log(stepped, tmp_path, run)
    np.testing.assert_array_equal(values, range(10))
    np.testing.assert_allclose(times, np.arange(10) - 5, atol=1e-6)


def test_so_does_one_that_a_dated_reading_of_its_pulse_replaces(stepped, tmp_path):
    instrument, first = stepped.instrument, stepped.pulse
    run = instrument.start_run(seconds=0.2)
    start_ns = time.time_ns() - 20 * SECOND
    with stepped.source(instrument.description["sensors"][0]["source"], follow_timing=False) as one:
        for at in range(10):
            if at == 2:
                one.send_reading("temperature", None, pulse=first + at)
            one.send_reading(
                "temperature", at, pulse=first + at, time_ns=start_ns + (at - 5) * SECOND
            )
    for at in range(12):
        stepped.timing.send_pulse(first + at, charge_uah=1, time_ns=start_ns + at * SECOND)
    stepped.pulse += 12
    stepped.play(12)
    _, times = exported_log(stepped, tmp_path, run)
    np.testing.assert_allclose(times, [-5, -4, -3, *range(-3, 5)], atol=1e-6)


def test_an_undated_reading_from_before_the_run_moves_none(stepped, tmp_path):
    instrument, first = stepped.instrument, stepped.pulse
    run = instrument.start_run(at=first + 2, seconds=0.2)
    start_ns = time.time_ns()
    with stepped.source(instrument.description["sensors"][0]["source"], follow_timing=False) as one:
        one.send_reading("temperature", 1, pulse=first + 1)
        for at in range(2, 12):
            time_ns = start_ns + (at - 5) * SECOND
            one.send_reading("temperature", at, pulse=first + at, time_ns=time_ns)
    for at in range(12):
        stepped.timing.send_pulse(first + at, charge_uah=1, time_ns=start_ns + at * SECOND)
    stepped.pulse += 12
    stepped.play(12)
    values, times = exported_log(stepped, tmp_path, run)
    np.testing.assert_array_equal(values, range(1, 12))
    np.testing.assert_allclose(times[1:], np.arange(10) - 5, atol=1e-6)


def test_a_log_keeps_the_stated_times_that_it_could_not_use(stepped, tmp_path):
    export(stepped, tmp_path, [(300, 2), (None, None), (4.2, 3)])
    with h5py.File(tmp_path / "run.nxs") as root:
        stated = root["entry/DASlogs/temperature/stated_times"]
        np.testing.assert_allclose(stated, [-2, np.nan, -3], atol=1e-6)
