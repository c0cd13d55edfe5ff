"""The seconds, charge and vetoes that `halvard replay` reads from a file's times and logs."""

import h5py
import numpy as np
import pytest
from harness.nexus_files import (
    PERIOD_NS,
    PULSES,
    SECONDS,
    START,
    START_NS,
    add_events,
    add_log,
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
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 16, height = 4, first_id = 1 }]
monitor = [{ name = "beam" }]
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(text=INSTRUMENT)


@pytest.fixture
def file(tmp_path):
    """Writes the usual file after `change(entry)`."""
    return lambda change: write(tmp_path / "a.nxs", EVENTS, lambda data: change(data.parent))


def counted(run):
    return sum(run.image), run["sources/a/proton_charge"]


def expected(kept):
    return np.isin(PULSE, kept).sum(), CHARGE[kept].sum()


def add_charge(parent, kept=EVERY):
    return add_log(parent, "proton_charge", SECONDS[kept], CHARGE[kept], units="uAh")


def retime(entry, seconds):
    replace(entry["events"], "event_time_zero", seconds, units="s", offset=START)


def pulse_ids(run):
    return list(np.subtract(run["DASlogs/pulse_id/value"], run["DASlogs/pulse_id/value"][0]))


def test_a_slower_files_pulses_keep_their_seconds(cluster, file):
    run = Played(cluster, file(lambda entry: retime(entry, SECONDS * 2)))
    assert (pulse_ids(run), run.record["exposure"]["seconds"]) == (list(EVERY * 2), 2.95)


@pytest.mark.parametrize("hz", [14, 25, 60, 200])
def test_a_file_of_another_rate_is_refused(cluster, file, hz):
    said = refusal(cluster, file(lambda entry: retime(entry, EVERY / hz)))
    assert f"about {hz} Hz" in said


def test_an_export_keeps_its_seconds_at_another_rate(cluster, file):
    export = Played(cluster, file(lambda entry: None)).file
    for hz in (10, 30):
        with h5py.File(export, "a") as root:
            root["entry/instrument/source/frequency"][()] = hz
        if hz == 10:
            assert pulse_ids(Played(cluster, export)) == list(EVERY * 2)
        else:
            assert "about 30 Hz" in refusal(cluster, export)


def test_a_sparse_files_unlisted_pulses_take_time(cluster, file):
    listed = np.r_[0, np.cumsum(np.random.default_rng(1).integers(10, 40, PULSES - 1))]
    run = Played(cluster, file(lambda entry: retime(entry, listed / 20)))
    assert (run["raw_frames"], sum(run.image)) == (listed[-1] + 1, PULSE.size)


def test_a_sparse_file_may_drift_but_not_be_of_another_rate(cluster, file):
    steps = np.random.default_rng(1).integers(10, 40, PULSES - 1)
    steps[::2] *= 20
    listed = np.r_[0, np.cumsum(steps)]
    periods = 1 + 0.001 * np.sin(np.arange(listed[-1] + 1) / listed[-1] * 2 * np.pi)
    beats = np.cumsum(periods)[listed]
    run = Played(cluster, file(lambda entry: retime(entry, beats / 20)))
    assert (run["raw_frames"], sum(run.image)) == (pytest.approx(listed[-1], 0.001), PULSE.size)
    assert "do not fall on" in refusal(cluster, file(lambda entry: retime(entry, beats / 14)))


def test_times_of_single_precision_serve_until_they_blur_pulses(cluster, file):
    sent = EVERY + EVERY // 4

    def late(seconds):
        def change(entry):
            retime(entry, (seconds + sent / 20).astype("f4"))
            add_log(entry, "proton_charge", seconds + sent / 20, CHARGE, units="uAh")

        return file(change)

    run = Played(cluster, late(150_000))
    assert (pulse_ids(run), counted(run)) == (list(sent), expected(EVERY))
    assert "single precision" in refusal(cluster, late(600_000))


@pytest.mark.parametrize("shift_ns", [300_000, -3_000_000])
def test_a_monitors_clock_may_differ_a_little(cluster, file, shift_ns):
    def change(entry):
        events = add_events(group(entry, "beam", "NXmonitor"), "events", EVENTS)
        events["event_time_zero"][:] += shift_ns
        del entry["start_time"]
        add_log(entry, "good_frame_log", SECONDS, (EVERY < 15).astype(int))

    run = Played(cluster, file(change))
    good = (PULSE < 15).sum()
    assert (run["raw_frames"], sum(run.image)) == (PULSES, good)
    assert run.record["exposure"]["monitors"] == {"beam": good}


def repeats_entries(entry):
    add_charge(entry, np.repeat(EVERY, 1 + (EVERY % 4 == 0)))


def outlasts_the_run(entry):
    add_log(
        entry, "proton_charge", np.arange(-9, 90) / 20, np.arange(-8.0, 91).clip(1), units="uAh"
    )


def outlasts_an_end_in_whole_seconds(entry):
    outlasts_the_run(entry)
    entry["end_time"] = "2024-03-01T12:00:01Z"


def has_a_namesake(entry):
    add_log(group(entry, "archive", "NXcollection"), "proton_charge", [1], [465.0], units="uAh")
    add_charge(group(entry, "framelog", "NXcollection"))


def is_stamped_late(entry):
    add_log(entry, "proton_charge", SECONDS + 0.03, CHARGE, units="uAh")


def is_stamped_late_and_unevenly(entry):
    add_log(entry, "proton_charge", SECONDS + 0.03 + 0.015 * (EVERY % 3 > 0), CHARGE, units="uAh")


def is_stamped_just_before_the_next_pulse(entry):
    add_log(entry, "proton_charge", SECONDS + 0.045, CHARGE, units="uAh")


@pytest.mark.parametrize(
    "log",
    [
        repeats_entries,
        outlasts_the_run,
        outlasts_an_end_in_whole_seconds,
        has_a_namesake,
        is_stamped_late,
        is_stamped_late_and_unevenly,
        is_stamped_just_before_the_next_pulse,
    ],
)
@pytest.mark.sanitized
def test_each_pulse_gets_its_own_charge_once(cluster, file, log):
    assert Played(cluster, file(log))["DASlogs/proton_charge/value"] == list(CHARGE)


@pytest.mark.parametrize("logged", [EVERY[:15], np.r_[3:12, 20:PULSES]])
def test_counts_and_charge_cover_the_same_pulses(cluster, file, logged):
    path = file(lambda entry: add_charge(entry, logged))
    run = Played(cluster, path)
    assert counted(run) == expected(logged)
    assert run["event_tallies/not_live"] == PULSE.size - sum(run.image)
    assert counted(Played(cluster, path, "--ignore-charge")) == (PULSE.size, 0)


def test_a_pulse_with_two_charges_has_none(cluster, file):
    def change(entry):
        add_log(entry, "proton_charge", np.r_[SECONDS, 0.5], np.r_[CHARGE, 99], units="uAh")

    assert counted(Played(cluster, file(change))) == expected(EVERY[EVERY != 10])


@pytest.mark.parametrize("pulses", [-1, 2])
def test_a_charge_for_each_pulse_whose_times_are_whole_pulses_off_is_refused(cluster, file, pulses):
    def change(entry):
        add_log(entry, "proton_charge", SECONDS + pulses / 20, CHARGE, units="uAh")

    assert "its times are those of other pulses" in refusal(cluster, file(change))


def test_a_charge_that_is_only_sampled_is_refused(cluster, file):
    said = refusal(cluster, file(lambda entry: add_charge(entry, EVERY[::10])))
    assert "not one for each of the 30 pulses; --ignore-charge" in said


def test_a_charge_without_a_unit_needs_one_unless_it_can_be_in_uah(cluster, file):
    path = file(lambda entry: add_log(entry, "proton_charge", SECONDS, CHARGE * 3.6e9))
    assert "--charge-unit" in refusal(cluster, path)
    run = Played(cluster, path, "--charge-unit", "pC")
    assert run["proton_charge"] == pytest.approx(CHARGE.sum())
    path = file(lambda entry: add_log(entry, "proton_charge", SECONDS, CHARGE))
    assert "taken to be in uAh" in Played(cluster, path).said


def test_the_veto_of_an_unlisted_pulse_vetoes_no_other(cluster, tmp_path):
    got = EVERY[EVERY % 10 != 5]
    with h5py.File(tmp_path / "a.nxs", "w") as root:
        entry = group(root, "entry", "NXentry")
        add_events(entry, "events", [one[PULSE % 10 != 5] for one in EVENTS], got)
        logs = group(entry, "DASlogs", "NXcollection")
        add_charge(logs, got)
        vetoes = group(logs, "Veto_pulse", "NXcollection")
        field(vetoes, "veto_pulse_time", SECONDS[5::10], units="s", start=START)
    assert counted(Played(cluster, tmp_path / "a.nxs")) == expected(got)


@pytest.mark.parametrize(
    ("name", "values", "options"),
    [
        ("period_log", [1, 2, 1], ("--period", 1)),
        ("good_frame_log", [1, 0, 1], ()),
        ("veto_bits", [0, 4, 0], ()),
    ],
)
def test_a_log_of_changes_holds_until_the_next(cluster, file, name, values, options):
    def change(entry):
        add_charge(entry)
        add_log(entry, name, SECONDS[::10], values)

    assert counted(Played(cluster, file(change), *options)) == expected(EVERY[EVERY // 10 != 1])


@pytest.mark.parametrize(
    ("name", "values", "options"),
    [("period_log", [1, 2], ("--period", 1)), ("good_frame_log", [1, 0], ())],
)
def test_changes_may_last_one_pulse(cluster, file, name, values, options):
    def change(entry):
        add_charge(entry)
        add_log(entry, name, SECONDS[[0, 5, 6, 20, 21]], (values * 3)[:5])

    assert counted(Played(cluster, file(change), *options)) == expected(np.delete(EVERY, [5, 20]))


@pytest.mark.parametrize(
    ("at", "bits", "vetoed"),
    [
        ([0, 10, 11, 12, 13], [0, 1, 1, 1, 0], [10, 11, 12]),
        ([0, 1, 10, 11], [0, 0, 1, 0], [10]),
        (np.r_[0, 2:23], np.r_[0, [1] * 20, 0], np.r_[2:22]),
    ],
)
def test_a_log_of_changes_may_repeat_a_value(cluster, file, at, bits, vetoed):
    def change(entry):
        add_charge(entry)
        add_log(entry, "veto_bits", SECONDS[at], bits)

    assert counted(Played(cluster, file(change))) == expected(np.delete(EVERY, vetoed))


def test_a_log_of_each_pulse_that_ends_early_vouches_for_no_later_pulse(cluster, file):
    def change(entry):
        add_charge(entry)
        add_log(entry, "veto_bits", SECONDS[:10], 1 * (np.arange(10) == 4))

    assert counted(Played(cluster, file(change))) == expected(np.delete(EVERY[:10], 4))


def test_an_early_monitor_moves_no_change_and_no_start(cluster, file):
    def change(entry):
        events = add_events(group(entry, "beam", "NXmonitor"), "events", EVENTS)
        events["event_time_zero"][:] -= 300_000
        add_charge(entry)
        add_log(entry, "period_log", SECONDS[::10], [1, 2, 1])

    run = Played(cluster, file(change), "--period", 1)
    assert counted(run) == expected(EVERY[EVERY // 10 != 1])


def test_copies_of_the_charge_log_are_one_log(cluster, file):
    def change(entry):
        for name in ("one", "other"):
            add_charge(group(entry, name, "NXcollection"))

    assert counted(Played(cluster, file(change))) == expected(EVERY)


def test_a_quiet_banks_index_of_zeros_is_refused(cluster, file):
    def change(entry):
        del entry["events"]
        events = add_events(entry, "events", [one[:5] for one in EVENTS])
        events["event_index"][:] = 0

    assert "in no known pulse" in refusal(cluster, file(change))


def test_pulses_that_a_log_of_good_ones_lacks_are_vetoed(cluster, file):
    def change(entry):
        add_charge(entry)
        add_log(entry, "good_frame_log", SECONDS[:20], (EVERY[:20] != 3).astype(int))

    assert counted(Played(cluster, file(change))) == expected(np.r_[:3, 4:20])


def test_ignoring_masks_ignores_veto_bits_too(cluster, file):
    path = file(lambda entry: add_log(entry, "veto_bits", SECONDS, EVERY % 2))
    assert sum(Played(cluster, path).image) == (PULSE % 2 == 0).sum()
    assert sum(Played(cluster, path, "--ignore-masks").image) == PULSE.size


def local_start(entry):
    replace(entry, "start_time", "2024-03-01T07:00:00")
    del add_log(entry, "pause", [0, 1, 2], [0, 1, 0])["time"].attrs["start"]


def local_pulses(entry):
    replace(entry["events"], "event_time_zero", SECONDS, units="s", offset="2024-03-01T07:00:00")
    add_log(entry, "pause", [0, 1, 2], [0, 1, 0])


def whole_seconds(entry):
    replace(add_log(entry, "pause", [0, 1, 2], [0, 1, 0]), "time", [0, 1, 2], start=START)


@pytest.mark.parametrize(
    ("change", "option", "value"),
    [
        (local_start, "--time-zone", "-05:00"),
        (local_pulses, "--time-zone", "-05:00"),
        (whole_seconds, "--log-time-unit", "s"),
    ],
)
def test_a_pause_whose_times_are_in_doubt_names_the_option(cluster, file, change, option, value):
    path = file(change)
    assert option in refusal(cluster, path)
    run = Played(cluster, path, option, value)
    assert sum(run.image) == (PULSE < 20).sum()
    assert run["a_events/event_time_zero"] == list(START_NS + EVERY * PERIOD_NS)


@pytest.mark.parametrize(("first", "value"), [(0, 2**64 - 1), (15, 2**64 - 1), (0, 0)])
def test_an_index_that_was_not_filled_in_is_refused(cluster, file, first, value):
    def change(entry):
        index = entry["events/event_index"][()].astype("u8")
        index[first:] = value
        replace(entry["events"], "event_index", index)

    assert "in no known pulse" in refusal(cluster, file(change))
