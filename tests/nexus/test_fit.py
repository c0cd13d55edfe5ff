"""How `halvard replay` fits a file's groups, logs and places to an instrument's."""

import tomllib

import h5py
import numpy as np
import pytest
from harness import halvard
from harness.nexus_files import (
    ALONG_BEAM,
    PULSES,
    SECONDS,
    START,
    add_carriage,
    add_events,
    add_log,
    add_panel,
    draw_events,
    field,
    group,
    write,
)
from harness.replays import Played, refusal

EVENTS = PULSE, PIXEL, TOF_US = draw_events(1, 64)
IMAGE = np.bincount(PIXEL - 1).tolist()
INSTRUMENT = """
[[instrument]]
name = "plain"
pulse_hz = 20
moderator_distance = 10
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 16, height = 4, first_id = 1, distance = 4, source = "readout" }]
monitor = [{ name = "monitor", flight_path = 9 }, { name = "a" }]
sensor = [{ name = "heater", unit = "K" }, { name = "sample_heater" }]
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(text=INSTRUMENT)


@pytest.fixture
def file(tmp_path):
    """Writes the usual file after `change(entry)`."""
    return lambda change, events=EVENTS: write(
        tmp_path / "a.nxs", events, lambda data: change(data.parent)
    )


def monitored(run):
    return run.record["exposure"]["monitors"]["monitor"]


def describe(cluster, parts, **more):
    cluster.api("commands", {"command": "set_description", "parts": parts, **more})


def test_a_monitor_that_is_linked_from_another_file_counts_once(cluster, file, tmp_path):
    with h5py.File(tmp_path / "raw.h5", "w") as raw:
        names = list(add_events(raw, "raw", EVENTS))

    def link(entry):
        for name, kind in (("monitor", "NXmonitor"), ("monitor_events", "NXevent_data")):
            linking = group(entry, name, kind)
            for one in names:
                linking[one] = h5py.ExternalLink("raw.h5", f"/raw/{one}")

    assert monitored(Played(cluster, file(link))) == PULSE.size


def test_events_that_are_named_for_a_monitor_are_in_no_pixel(cluster, file):
    ones = PULSE, np.ones_like(PIXEL), TOF_US
    run = Played(cluster, file(lambda entry: add_events(entry, "monitor_events", ones)))
    assert (run.image, monitored(run)) == (IMAGE, PULSE.size)


def test_two_accounts_of_one_monitor_need_a_choice(cluster, file):
    def add(entry):
        monitor = group(entry, "monitor", "NXmonitor")
        add_events(monitor, "raw", EVENTS)
        add_events(monitor, "corrected", EVENTS)

    assert "same monitor and pulses" in refusal(cluster, file(add))
    run = Played(cluster, file(add), "--events", "entry/events,raw")
    assert (run.image, monitored(run)) == (IMAGE, PULSE.size)


def test_a_bank_is_not_taken_for_the_monitor_of_its_name(cluster, file, tmp_path):
    export = Played(cluster, file(lambda entry: None)).file
    run = Played(cluster, export)
    assert (run.image, run.record["exposure"]["monitors"]["a"]) == (IMAGE, 0)
    halvard("draft", export, "--output", tmp_path / "a.toml")
    drafted = tomllib.loads((tmp_path / "a.toml").read_text())["instrument"][0]
    assert sorted(monitor["name"] for monitor in drafted["monitor"]) == ["a", "monitor"]


@pytest.mark.parametrize("most", [20, 2000])
def test_two_accounts_of_a_large_detector_need_a_choice(file, tmp_path, most):
    events = pulse, pixel, tof_us = draw_events(1, 2**22, most=most)

    def add(entry):
        home = group(entry, "bank", "NXdetector") if most == 20 else entry
        entry.move("events", home.name + "/found")
        add_events(home, "corrected", (pulse, pixel + 1, tof_us))

    refused = halvard("draft", file(add, events), "--output", tmp_path / "a.toml", check=False)
    assert "--events" in refused.stderr


@pytest.mark.parametrize("listed", ["detectors", "spectra"])
def test_a_mask_holds_through_a_spectrum_map(cluster, file, tmp_path, listed):
    def add(entry):
        bank = group(entry, "bank", "NXdetector")
        bank["detector_number"] = np.arange(1, 65) + (listed == "spectra") * 1000
        bank["pixel_mask"] = np.arange(64) == 2

    table, path = tmp_path / "map.txt", file(add, (PULSE, PIXEL + 1000, TOF_US))
    table.write_text("Detector Spectrum\n" + "".join(f"{n} {n + 1000}\n" for n in range(1, 65)))
    assert Played(cluster, path, "--spectrum-map", table).image == [*IMAGE[:2], 0, *IMAGE[3:]]
    halvard("draft", path, "--spectrum-map", table, "--output", tmp_path / "a.toml")
    assert tomllib.loads((tmp_path / "a.toml").read_text())["instrument"][0]["mask"] == [1003]


def test_a_map_that_repeats_a_detector_is_refused(cluster, file, tmp_path):
    table = tmp_path / "map.txt"
    table.write_text("Detector Spectrum\n" + "".join(f"{1 + n // 2} {n}\n" for n in range(1, 65)))
    said = refusal(cluster, file(lambda entry: None), "--spectrum-map", table)
    assert "map.txt:4: detector 2" in said


@pytest.mark.parametrize(("value", "unit"), [(300, "mK"), (0.3, "Kelvin"), (-272.85, "degC")])
def test_readings_come_in_their_sensors_unit(cluster, file, value, unit):
    path = file(lambda entry: add_log(entry, "heater", [-1, 1], [value] * 2, units=unit))
    assert Played(cluster, path)["DASlogs/heater/value"] == pytest.approx([0.3, 0.3])


def test_a_log_in_a_unit_of_something_else_is_refused(cluster, file):
    said = refusal(cluster, file(lambda entry: add_log(entry, "heater", [1], [3], units="W")))
    assert 'is in "K", but its log is in "W"' in said


def test_logs_of_one_name_need_their_groups_unless_they_are_copies(cluster, file):
    def add(values):
        def change(entry):
            for name, value in zip(("chopper", "sample"), values, strict=True):
                add_log(group(entry, name, "NXcollection"), "heater", [1], [value])

        return file(change)

    assert "'sample_heater' for /entry/sample/heater" in refusal(cluster, add([310, 4]))
    assert Played(cluster, add([4, 4]))["DASlogs/heater/value"] == [4]


def test_a_run_has_no_readings_of_the_file_before(cluster, file):
    Played(cluster, file(lambda entry: add_log(entry, "heater", [1], [300])))
    run = Played(cluster, file(lambda entry: add_log(entry, "heater", [1], [4])))
    assert run["DASlogs/heater/value"] == [4]
    assert Played(cluster, file(lambda entry: None))["DASlogs/heater/value"] == []


def test_a_run_has_no_readings_from_before_a_restart_of_timing(cluster, file):
    Played(cluster, file(lambda entry: add_log(entry, "heater", [1], [300])))
    cluster.run("timing", "restart", "plain")
    assert Played(cluster, file(lambda entry: None))["DASlogs/heater/value"] == []


def test_an_alarm_counts_without_a_new_value(cluster, file):
    def add(entry):
        log = add_log(entry, "heater", [0.1], [80])
        field(log, "alarm_time", [0.3, 0.6], units="s", start=START)
        log["alarm_severity"] = [3, 0]

    run = Played(cluster, file(add))
    assert run["DASlogs/heater/time"] == pytest.approx([0.1, 0.3, 0.6])
    assert run["DASlogs/heater/value_valid"] == [1, 0, 1]


def test_a_replay_goes_by_the_sensors_as_they_are_now(start_cluster, file):
    def add(entry):
        for name in ("heater", "sample_heater", "field"):
            add_log(entry, name, [1], [2], units="mK")

    cluster = start_cluster(text=INSTRUMENT)
    describe(cluster, {"sensor/sample_heater": None, "sensor/heater": {"unit": "mK"}})
    describe(cluster, {"sensor/field": {}, "calibration/a": {"table": [5000] * 64}})
    run = Played(cluster, file(add))
    assert (run["DASlogs/heater/value"], run["DASlogs/field/value"]) == ([2], [2])
    assert "no sensors for these logs: sample_heater" in run.said


def behind_an_idle_motor(entry):
    add_carriage(entry, [0, 1], [4, 6])
    bank = entry["instrument/bank"]
    lift = add_log(bank, "lift", [], np.zeros(0), units="m")
    lift.attrs.update(ALONG_BEAM | {"depends_on": "place"})
    bank["depends_on"][()] = "lift"


def with_a_time_too_few(entry):
    add_carriage(entry, [0, 1], [4, 5, 6])


def far_from_its_axis(entry):
    bank = add_panel(entry)
    field(bank, "z_pixel_offset", 4.0, units="m")
    del bank["place"]
    turn = add_log(bank, "place", [0, 1], [0, 0.1], units="deg")
    turn.attrs.update(transformation_type="rotation", vector=[0, 1, 0], depends_on=".")


@pytest.mark.parametrize("change", [behind_an_idle_motor, with_a_time_too_few, far_from_its_axis])
def test_movement_is_found_at_the_pixels_and_all_along_the_chain(cluster, file, change):
    assert "place: it moves during the run" in refusal(cluster, file(change))


def test_a_file_that_has_its_pixels_elsewhere_is_refused(cluster, file):
    path = file(lambda entry: add_carriage(entry, [0], [6]))
    assert "a flight path of 16 m, but one of 14 m in plain" in refusal(cluster, path)
    assert Played(cluster, path, "--ignore-places").image == IMAGE

    def add_moderator(entry):
        field(group(entry, "moderator", "NXmoderator"), "distance", -20.0, units="m")

    assert "is 20 m from the sample" in refusal(cluster, file(add_moderator))


@pytest.mark.parametrize(
    ("parts", "moved"),
    [
        ({"place/a": {"distance": 5}}, "/entry/instrument/a"),
        ({"monitor/monitor": {"flight_path": 8}}, "/entry/monitor"),
    ],
)
def test_an_export_of_a_run_with_a_move_is_refused(start_cluster, file, parts, moved):
    cluster = start_cluster(text=INSTRUMENT)
    path = file(lambda entry: add_log(entry, "proton_charge", SECONDS, np.ones(PULSES)))
    end = Played(cluster, path)["DASlogs/pulse_id/value"][-1] + 1
    describe(cluster, parts, at=end + 16)
    assert f"{moved}: it moves during the run" in refusal(cluster, Played(cluster, path).file)


def test_a_new_difc_of_a_bank_with_only_a_distance_is_no_move(start_cluster, file):
    cluster = start_cluster(
        text=INSTRUMENT.replace("distance = 4,", "distance = 4, difc = [5000, 5100],")
    )
    path = file(lambda entry: add_log(entry, "proton_charge", SECONDS, np.ones(PULSES)))
    end = Played(cluster, path)["DASlogs/pulse_id/value"][-1] + 1
    describe(cluster, {"calibration/a": {"difc": [5010, 5110]}}, at=end + 16)
    again = Played(cluster, Played(cluster, path).file, "--ignore-places")
    assert again.image == IMAGE
    assert "is not applied" in again.said
