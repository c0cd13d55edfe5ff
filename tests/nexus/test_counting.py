"""Which of a file's events, pulses and readings `halvard replay` counts."""

import h5py
import numpy as np
import pytest
from harness import halvard
from harness.nexus_files import (
    PERIOD_NS,
    PULSES,
    SECONDS,
    START,
    START_NS,
    add_carriage,
    add_events,
    add_log,
    add_panel,
    draw_events,
    field,
    group,
    replace,
    write,
)
from harness.replays import Played, refusal

EVENTS = PULSE, PIXEL, TOF_US = draw_events(1, 64)
EVERY = np.arange(PULSES)
CHARGE = 1.0 + EVERY
INSTRUMENT = """
[[instrument]]
name = "plain"
pulse_hz = 20
moderator_distance = 10
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 16, height = 4, first_id = 1, distance = 4 }]
sensor = [{ name = "heater" }, { name = "probe", stale_after_s = 10 }]
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(text=INSTRUMENT)


def image_of(kept):
    return np.bincount(PIXEL[kept] - 1, minlength=64).tolist()


@pytest.fixture
def play(cluster, tmp_path):
    return lambda change, *options: Played(
        cluster, write(tmp_path / "a.nxs", EVENTS, change), *options
    )


@pytest.mark.sanitized
def test_only_a_detectors_neutrons_count_and_only_once(play):
    def add_others(data):
        entry = data.parent
        bank = add_panel(entry)
        for name, values in data.items():
            bank[name] = values
        add_events(group(bank.parent, "chopper", "NXdisk_chopper"), "trigger", EVENTS)
        entry["ticks"] = entry["instrument/chopper/trigger"]
        add_events(bank, "monitor", EVENTS)
        add_events(entry, "bank_error_events", (PULSE, PIXEL + 2**31, TOF_US))
        add_events(group(entry, "beam", "NXmonitor"), "peaks", EVENTS).attrs["NX_class"] = "NXlog"
        add_events(entry, "hits", EVENTS)
        entry.move("events", "neutrons")

    run = play(add_others)
    assert (run.image, run["event_tallies/saved"]) == (image_of(...), PIXEL.size)
    for name in ("NXdisk_chopper", "NXlog", "monitor", "bank_error_events", "hits"):
        assert name in run.said


def test_two_accounts_of_one_detector_need_a_choice(cluster, play, tmp_path):
    def add_raw(data):
        add_events(data.parent, "raw", [np.repeat(part, 3) for part in EVENTS])

    assert "--events" in refusal(cluster, write(tmp_path / "a.nxs", EVENTS, add_raw))
    assert play(add_raw, "--events", "entry/events").image == image_of(...)


def test_a_detector_of_one_pixel_needs_no_ids(play):
    def to_one_pixel(data):
        del data["event_id"]
        group(data.parent, "tube", "NXdetector")["detector_number"] = [9]
        data.parent.move("events", "tube/events")

    assert play(to_one_pixel).image == [0] * 8 + [PIXEL.size] + [0] * 55


def pause(entry):
    add_log(entry, "pause", [-3, 0.47, 0.97], [0, 1, 0])


def veto_pulses(entry):
    vetoes = group(group(entry, "DASlogs", "NXcollection"), "Veto_pulse", "NXcollection")
    field(vetoes, "veto_pulse_time", SECONDS[10:20], units="second", start=START)


def bad_frames(entry):
    add_log(entry, "good_frame_log", SECONDS, (EVERY // 10 != 1).astype(int))


def periods(entry):
    add_log(entry, "period_log", SECONDS, 1 + EVERY // 10 % 2)


def period_numbers(entry):
    entry["events/period_number"] = 1 + EVERY // 10 % 2


@pytest.mark.parametrize("mark", [pause, veto_pulses, bad_frames, periods, period_numbers])
def test_pulses_that_the_file_sets_aside_give_no_counts_or_charge(play, mark):
    def change(data):
        add_log(data.parent, "proton_charge", SECONDS, CHARGE)
        mark(data.parent)

    run = play(change, *(("--period", 1) if "period" in mark.__name__ else ()))
    assert run.image == image_of(PULSE // 10 != 1)
    assert (run["good_frames"], run["proton_charge"]) == (20, CHARGE[EVERY // 10 != 1].sum())
    assert run["collection_time"] == (1.5 if mark in (veto_pulses, bad_frames) else 1)


def test_the_files_mask_holds_unless_it_is_waived(play):
    def mask(data):
        add_panel(data.parent)["pixel_mask"] = (np.arange(64) < 10).reshape(4, 16)

    run = play(mask)
    assert run.image == image_of(PIXEL > 10)
    assert np.flatnonzero(run["instrument/a/pixel_mask"]).tolist() == list(range(10))
    assert play(mask, "--ignore-masks").image == image_of(...)


def test_empty_pulses_that_are_not_listed_still_take_time(cluster, tmp_path):
    listed = np.r_[0:3, 6:26:4, 29]
    kept = np.isin(PULSE, listed)
    file = tmp_path / "a.nxs"
    with h5py.File(file, "w") as root:
        add_events(group(root, "entry", "NXentry"), "data", [one[kept] for one in EVENTS], listed)
    run = Played(cluster, file)
    assert (run.image, run.record["exposure"]["seconds"]) == (image_of(kept), 1.5)
    assert run["a_events/event_time_zero"] == list(START_NS + EVERY * PERIOD_NS)

    # A log of each pulse's charge tells empty pulses from those that went elsewhere.
    got = np.setdiff1d(EVERY, [4, 9, 19])
    with h5py.File(file, "a") as root:
        add_log(root["entry"], "proton_charge", SECONDS[got], CHARGE[got])
    run = Played(cluster, file)
    assert (run["good_frames"], run["proton_charge"]) == (27, CHARGE[got].sum())
    assert list(np.diff(run["DASlogs/pulse_id/value"])) == list(np.diff(got))


@pytest.mark.parametrize(
    ("start", "end", "pulses"),
    [
        ("2024-03-01T12:00:00.24Z", "2024-03-01T13:00:01.01+01:00", range(5, 21)),
        ("2024-03-01 13:00:00", "2024-03-01 13:00:01", range(PULSES)),
    ],
)
def test_only_the_pulses_of_the_run_count(play, start, end, pulses):
    def change(data):
        replace(data.parent, "start_time", start)
        data.parent["end_time"] = end
        add_log(data.parent, "proton_charge", SECONDS, CHARGE)

    run = play(change)
    assert run.image == image_of(np.isin(PULSE, pulses))
    assert run["DASlogs/proton_charge/value"] == list(CHARGE[pulses])


@pytest.mark.parametrize("timed", [True, False])
def test_swapped_pulses_keep_their_own_charge(play, timed):
    order = np.r_[:14, 15, 14, 16:PULSES]

    def swap(data):
        replace(data, "event_time_zero", START_NS + order * PERIOD_NS, units="ns")
        log = add_log(data.parent, "proton_charge", SECONDS[order], CHARGE[order])
        if not timed:
            del log["time"]

    assert play(swap)["DASlogs/proton_charge/value"] == list(CHARGE)


@pytest.mark.parametrize(
    ("pulse", "seconds"), [(20, 1.3e9), (20, 1.9), (0, -1e9), (29, 500), (3, np.nan)]
)
@pytest.mark.sanitized
def test_one_wild_pulse_time_is_mended(play, pulse, seconds):
    def spoil(data):
        times = np.where(pulse == EVERY, seconds, SECONDS)
        replace(data, "event_time_zero", times, units="s")
        add_log(data.parent, "proton_charge", times, CHARGE)

    run = play(spoil)
    assert (run.image, run["duration"]) == (image_of(...), pytest.approx(1.5))
    assert run["DASlogs/proton_charge/value"] == list(CHARGE)


@pytest.mark.parametrize(("pulse", "value"), [(0, 10**9), (12, 0), (12, 10**9), (29, 2**64 - 1)])
@pytest.mark.sanitized
def test_one_odd_index_or_log_loses_no_event(play, pulse, value):
    def spoil(data):
        index = data["event_index"][()].astype("u8")
        index[pulse] = value
        replace(data, "event_index", index)
        add_log(data.parent, "spare", [0, 1], [1, 2])["time"].attrs["start"] = "No Time"

    run = play(spoil)
    assert (run.image, run["raw_frames"]) == (image_of(...), PULSES)
    assert "spare" in run.said


def test_events_before_the_first_index_are_in_no_pulse(play):
    def spoil(data):
        data["event_index"][0] = 3

    run = play(spoil)
    assert run.image == image_of(slice(3, None))
    assert "the first 3 events are in no pulse" in run.said
    assert run.record["sources"]["a"]["left_out"] == run["sources/a/left_out"] == 3


def marked(log):
    log["value_valid"] = [1, 0, 1]


def alarmed(log, severities=(3, 1)):
    field(log, "alarm_time", [0.3, 0.6], units="s", start=START)
    log["alarm_severity"] = severities


@pytest.mark.parametrize("mark", [marked, alarmed, lambda log: alarmed(log, ["INVALID", "MINOR"])])
def test_readings_are_scaled_and_invalid_ones_are_no_values(play, mark):
    def add_heater(data):
        log = add_log(data.parent, "heater", [0, 30, 60], [160, 0, 164], scaling_factor=0.5)
        log["time"].attrs["scaling_factor"] = "0.01"
        mark(log)

    run = play(add_heater)
    readings = np.array([run["DASlogs/heater/time"], run["DASlogs/heater/value"]]).T
    assert readings[np.isfinite(readings[:, 1])].tolist() == [[0, 80], [0.6, 82]]
    assert readings[np.equal(run["DASlogs/heater/value_valid"], 0), 0].tolist() == [0.3]


def test_an_alarm_counts_in_the_files_order_though_its_clock_was_reset(play):
    def add_heater(data):
        log = add_log(data.parent, "heater", [0, 0.3, -1e9, 0.9], [80, 81, 0, 82])
        field(log, "alarm_time", [0, -1e9, 0.9], units="s", start=START)
        log["alarm_severity"] = [0, 3, 0]

    values = play(add_heater)["DASlogs/heater/value"]
    np.testing.assert_array_equal(values, [80, 81, np.nan, 82])


def test_a_reading_from_before_the_first_pulse_is_not_made_fresh(play):
    # The instrument has had later pulses than the file's.
    play(None)
    record = play(lambda data: add_log(data.parent, "probe", [-9.48], [4])).record
    assert record["sensors"]["probe"]["unknown_pulses"] in (PULSES - 11, PULSES - 12)


def virtual_ids(data):
    layout = h5py.VirtualLayout(PIXEL.shape, "u4")
    layout[:] = h5py.VirtualSource("ids.h5", "ids", PIXEL.shape)
    del data["event_id"]
    data.create_virtual_dataset("event_id", layout)


def unwritten_ids(data):
    del data["event_id"]
    data.create_dataset("event_id", PIXEL.shape, "u4", chunks=(100,))[:500] = PIXEL[:500]


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (lambda data: field(data, "event_weight", PIXEL / 4), "the events have weights"),
        (lambda data: periods(data.parent), "the periods 1, 2"),
        (lambda data: add_carriage(data.parent, [0, 1], [2, 6]), "it moves during the run"),
        (lambda data: data.pop("event_id"), "it has no event_id"),
        (virtual_ids, "in the file ids.h5 is missing"),
        (unwritten_ids, "never written"),
    ],
)
def test_what_would_give_wrong_counts_is_refused_by_name(cluster, tmp_path, change, cause):
    assert cause in refusal(cluster, write(tmp_path / "a.nxs", EVENTS, change))


def test_a_virtual_dataset_is_read_from_its_source(play, tmp_path):
    with h5py.File(tmp_path / "ids.h5", "w") as source:
        source["ids"] = PIXEL.astype("u4")
    assert play(virtual_ids).image == image_of(...)


def test_a_file_that_is_being_written_gives_its_whole_pulses(cluster, tmp_path):
    index = np.searchsorted(PULSE, EVERY)
    written = {
        "event_id": PIXEL[: index[20] + 1],
        "event_time_offset": TOF_US[: index[22]] * 1000,
        "event_index": index[:24],
        "event_time_zero": START_NS + EVERY[:23] * PERIOD_NS,
    }
    file = tmp_path / "a.nxs"
    with h5py.File(file, "w", libver="v110") as root:
        data = group(group(root, "entry", "NXentry"), "events", "NXevent_data")
        for name, values in written.items():
            field(data, name, values, {"maxshape": (None,)}, units="ns")
        root.flush()
        locked = halvard("draft", file, "--output", tmp_path / "a.toml", check=False)
        assert "try again once it is closed" in locked.stderr
        root.swmr_mode = True
        run = Played(cluster, file)
    assert (run.image, run["raw_frames"]) == (image_of(PULSE < 20), 20)
    assert "still being written" in run.said


def test_after_a_change_of_mask_an_export_has_the_events_that_were_counted(start_cluster, tmp_path):
    cluster = start_cluster(text=INSTRUMENT)
    file = write(tmp_path / "a.nxs", EVENTS)
    end = Played(cluster, file)["DASlogs/pulse_id/value"][-1] + 1
    cluster.run("mask", "set", "plain", "1-10")
    cluster.run("mask", "set", "plain", "5-20", "--at", end + 16)
    run = Played(cluster, file)
    change = end + 16 - run["DASlogs/pulse_id/value"][0]
    assert 0 < change < PULSES
    assert run.image == image_of(np.where(change > PULSE, PIXEL > 10, (PIXEL < 5) | (PIXEL > 20)))
    mask = np.ravel(run["instrument/a/pixel_mask"])
    assert list(np.flatnonzero(mask) + 1) == [5, 6, 7, 8, 9, 10]
    events = np.bincount(run["a_events/event_id"], minlength=65)[1:]
    assert list(events * (mask == 0)) == run.image
    cluster.run("mask", "clear", "plain")
    assert Played(cluster, run.file).image == run.image
    assert Played(cluster, run.file, "--ignore-masks").image == image_of(...)
