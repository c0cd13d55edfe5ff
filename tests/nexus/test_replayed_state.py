"""What stood during an exported run stands in its replay, or the replay is refused."""

import contextlib

import h5py
import halvard
import numpy as np
import pytest
from harness.program import wait_for
from harness.round_trips import END, FIRST, HISTOGRAMS, LAST, SENSORS, RoundTrip, time_of

BAND = "wavelength_start = 2.4\nperiod_distance = 50\n"
CRYSTAL = "incident_energy = 50\nub = [[0.25, 0, 0], [0, 0.25, 0], [0, 0, 0.25]]\n"
ARM = """
sensor = [{ name = "arm", unit = "deg", drives = "turn", banks = ["a"] }]
histogram = [{ name = "angles", axis = "two_theta", range = [0, 180], bins = 36 }]
"""


def test_paused_and_gated_pulses_are_no_time(start_cluster):
    trip = RoundTrip(start_cluster, rest=SENSORS + HISTOGRAMS, gates={"t": (0, 10)})
    trip.view.pause(1, at=180)
    trip.view.resume(1, at=200)

    def wait_for_gate():
        wait_for(lambda: (run := trip.view.state()["run"]) and not run["gated"], "an open gate")

    readings = {pulse: {"t": (5.0, {})} for pulse in range(120, END, 10)}
    trip.count(readings=readings, waits={143: wait_for_gate})
    live = trip.assert_replays()
    assert (live["gated_pulses"][0][0], live["paused_pulses"]) == (0, [[79, 98]])
    assert 0 < live["seconds"] <= 81 / 60
    run = int(trip.play("--ignore-masks").stdout.split()[1])
    assert trip.outcome(run)["seconds"] == 2


def test_an_outage_of_timing_is_in_the_duration_but_is_no_time(start_cluster):
    trip = RoundTrip(start_cluster)
    trip.view.pause(1, at=END - 2)
    trip.count(skipped=[*range(120, 200), *range(END - 5, END)])
    with h5py.File(trip.file) as root:
        times = [root["entry"][name][()] for name in ("duration", "collection_time")]
    assert times == pytest.approx([115 / 60, 35 / 60])
    assert trip.assert_replays()["seconds"] == 35 / 60


def test_skipped_ids_that_end_a_paused_run_are_no_time(start_cluster):
    trip = RoundTrip(start_cluster)
    trip.view.pause(1, at=END - 2)
    trip.count(skipped=range(END - 5, END))
    assert trip.assert_replays()["seconds"] == 115 / 60


def test_pixels_are_masked_for_the_same_pulses(start_cluster):
    trip = RoundTrip(start_cluster)
    for pulse, mask in (FIRST, [5]), (161, [1, 2, 5]), (END, []):
        trip.view.set_mask(mask, at=pulse)
    trip.count()
    for _ in range(2):
        live = trip.assert_replays()
        assert trip.view.state()["mask"] == []
    assert (live["a", "masked"], live["b", "masked"]) == (120, 120)
    assert live["image", "charge"][:4] == [-1, -1, 1, 1]

    # The instrument's own mask holds too, and stays.
    trip.view.set_mask([8])
    run = int(trip.play().stdout.split()[1])
    assert trip.outcome(run)["image", "bins"] == [60, 60, 120, 120, 0, 120, 120, 0]
    assert trip.view.state()["mask"] == [[8, 8]]


def test_a_replay_does_not_replace_a_mask_that_another_has_ordered(start_cluster):
    trip = RoundTrip(start_cluster)
    trip.view.set_mask([1], at=161)
    trip.view.set_mask([], at=END)
    trip.count()
    trip.view.set_mask([8], at=260)
    stopped = trip.play(check=False)
    assert stopped.returncode == 1
    assert "has been changed since" in stopped.stderr
    assert trip.view.state()["mask"] == [[8, 8]]


def test_vetoes_from_before_the_run_hold_under_any_veto_mask(start_cluster):
    trip = RoundTrip(start_cluster, "wavelength_start = 8\nperiod_distance = 30\nveto_mask = 1\n")
    trip.count(vetoes=range(90, FIRST))
    assert trip.assert_replays()["counts"] < 8 * (END - FIRST)
    trip.view.set_veto_mask(0)
    assert "the veto mask of x is 0" in trip.refusal()


def test_events_of_skipped_ids_keep_their_periods_and_masks(start_cluster):
    trip = RoundTrip(start_cluster, BAND)
    for pulse, mask in (140, [1]), (151, []):
        trip.view.set_mask(mask, at=pulse)
    trip.count(skipped=[FIRST, *range(150, 154)])
    trip.assert_replays()

    with h5py.File(trip.file, "r+") as root:
        rows = root["entry/moved_events/group_0"]
        root[rows.attrs["events"]]["event_time_offset"][rows[-1, 1]] = 2**31 - 1
    assert "1 times of flight were beyond" in trip.play().stderr
    with h5py.File(trip.file, "r+") as root:
        root["entry/moved_events/group_0"][0, 2] = 1000
    assert "each row must name events of one pulse" in trip.refusal()


def test_a_reading_from_before_the_run_keeps_its_age(start_cluster):
    trip = RoundTrip(start_cluster)
    trip.count(readings={FIRST - 20: {"t": (5.0, {})}})
    trip.assert_replays()
    trip.cluster.run("export", "x", "--run", 2, "--output", trip.file)
    with h5py.File(trip.file) as root:
        assert root["entry/DASlogs/t/age"][0] == pytest.approx(20 / 60 * 1e9, abs=2e7)


def test_another_energy_crystal_or_place_is_refused(start_cluster):
    trip = RoundTrip(start_cluster, CRYSTAL)
    trip.count()
    ub = np.diag([0.25] * 3).tolist()
    changes = [
        ("energy", {"incident_energy": 70}, "incident_energy is 50, but x has 70"),
        ("energy", {"final_energy": 50}, "incident_energy is 50, but x has none"),
        ("goniometer", {"goniometer": [0, 5, 0]}, "goniometer's chi is 0, but x has 5"),
        ("crystal", {"ub": np.eye(3).tolist()}, "the file's ub is 0.25"),
        ("place/a", {"distance": 1, "two_theta": [-40, -85]}, "round the beam"),
        ("monitor/m", {"flight_path": 50}, "'m' has a flight path of 59 m, but one of 50 m"),
    ]
    first = {
        "energy": {"incident_energy": 50},
        "goniometer": {"goniometer": [0, 0, 0]},
        "crystal": {"ub": ub},
        "place/a": {"distance": 1, "two_theta": [40, 85]},
        "monitor/m": {"flight_path": 59},
    }
    for part, keys, cause in changes:
        trip.view.set_description({part: keys})
        assert cause in trip.refusal()
        trip.view.set_description({part: first[part]})
    trip.assert_replays()


def test_an_energy_that_changes_during_the_run_is_refused(start_cluster):
    trip = RoundTrip(start_cluster, CRYSTAL)
    for pulse, energy in (161, 70), (END, 50):
        trip.view.set_description({"energy": {"incident_energy": energy}}, at=pulse)
    trip.count()
    assert "the incident_energy changes during the file's run" in trip.refusal()
    trip.play("--ignore-places")


def test_an_energy_that_follows_a_motor_is_not_compared(start_cluster):
    motor = 'sensor = [{ name = "ei", unit = "meV", drives = "incident_energy" }]'
    trip = RoundTrip(start_cluster, CRYSTAL, motor)

    def wait_for_motor():
        wait_for(lambda: trip.view.state()["description_version"] > 0, "the motor's position")

    trip.count(readings={120: {"ei": (70.0, {})}}, waits={170: wait_for_motor})
    trip.assert_replays()


def test_a_log_with_stated_times_loads_in_scippnexus(start_cluster):
    trip = RoundTrip(start_cluster)
    again = (77.0, {"time_ns": time_of(110)})
    trip.count(readings={110: {"t": again}, 120: {"t": (None, {})}, 130: {"t": again}})
    with h5py.File(trip.file) as root:
        assert any(name.startswith("stated") for name in root["entry/DASlogs/t"])
    trip.load_in_scippnexus()


def test_an_export_tells_when_a_motors_place_was_not_known(start_cluster):
    trip = RoundTrip(start_cluster, rest=ARM)
    readings = {113: {"arm": (10.0, {})}, 161: {"arm": (None, {})}, 173: {"arm": (10.0, {})}}

    def wait_for_motor():
        wait_for(lambda: trip.view.state()["description_version"] > 0, "the motor's position")

    trip.count(readings=readings, waits={143: wait_for_motor})
    with h5py.File(trip.file) as root:
        angles = root["entry/angles_histogram"]
        counts = angles["counts"][()].sum()
        assert 0 < counts < 8 * (END - FIRST)
        assert angles["good_frames"][()] == angles["raw_frames"][()] == counts / 8
        turn = root["entry/instrument/a/transformations/turn"]
        np.testing.assert_array_equal(turn["value"], [np.nan, 10, np.nan, 10])
        assert turn["time"][()] == pytest.approx([0, 0.2, 1, 1.2])
    trip.load_in_scippnexus()


def test_a_reduction_lists_no_source_that_came_after_its_run(start_cluster):
    trip = RoundTrip(start_cluster)
    trip.count()
    config = trip.cluster.config
    config.write_text(config.read_text().replace("monitor = [", 'monitor = [{ name = "new" }, '))
    trip.cluster.run("reload")
    trip.view.reduce("again", run=1)
    trip.cluster.run("export", "x", "--run", 1, "--output", trip.file)
    with h5py.File(trip.file) as root:
        assert sorted(root["entry/reductions/again/sources"]) == ["a", "b", "m"]


def replay_in_a_run(trip, times):
    """Returns the ID of a run that is started by hand, and holds that many replays."""
    run = trip.view.start_run()
    for _ in range(times):
        trip.cluster.run("replay", trip.file, "--instrument", "x", "--fast")
    trip.view.stop_run(run)
    return run


def test_a_replay_in_a_run_of_ones_own_is_not_live_for_earlier_pulses(start_cluster):
    trip = RoundTrip(start_cluster, BAND)
    trip.count()
    live, again = trip.outcome(1), trip.outcome(replay_in_a_run(trip, 2))
    for source in "abm":
        for key in ("counts", "charge_uah"):
            assert again[source, key] == 2 * live[source, key] > 0
    assert again["image", "charge"] == pytest.approx(live["image", "charge"])


@pytest.mark.parametrize(("keys", "times"), [("", 2), (BAND, 1)], ids=["twice", "band"])
def test_a_run_of_masked_replays_has_rates(start_cluster, keys, times):
    trip = RoundTrip(start_cluster, keys)
    for pulse, mask in (FIRST, [5]), (END, []):
        trip.view.set_mask(mask, at=pulse)
    trip.count()
    live, again = trip.outcome(1), trip.outcome(replay_in_a_run(trip, times))
    assert again["b", "masked"] == times * live["b", "masked"] > 0
    for name in ("image", "tof"):
        assert np.min(live[name, "charge"]) >= 0
        np.testing.assert_allclose(again[name, "charge"], live[name, "charge"])
    assert trip.view.state()["mask"] == []


def test_a_mask_planned_for_before_a_replay_does_not_undo_the_files(start_cluster):
    trip = RoundTrip(start_cluster)
    for pulse, mask in (FIRST, [5]), (END, []):
        trip.view.set_mask(mask, at=pulse)
    trip.count()
    trip.view.set_mask([8], at=LAST + 2)
    stopped = trip.cluster.run("replay", trip.file, "--instrument", "x", "--fast", check=False)
    assert stopped.returncode == 1
    assert "has been changed since" in stopped.stderr
    assert trip.view.state()["mask"] == [[8, 8]]


def draft_of(trip):
    path = trip.cluster.directory / "draft.toml"
    said = trip.cluster.run("draft", trip.file, "--output", path, "--name", "x").stderr
    return path.read_text().replace('"draft-', f'"{path.parent}/draft-'), said


def test_the_draft_of_a_rotation_scan_plays_it(start_cluster):
    trip = RoundTrip(start_cluster, CRYSTAL)
    trip.view.set_description({"goniometer": {"goniometer": [10, 0, 0]}}, at=161)
    trip.count()
    text, said = draft_of(trip)
    drafted = start_cluster(text=text)
    drafted.run("replay", trip.file, "--instrument", "x", "--run", "--fast")
    assert drafted.audited_run(1)["exposure"]["counts"] == trip.outcome(1)["counts"]
    assert "the crystal changes during the file's run" in said
    assert "will stop" not in said


def test_a_draft_keeps_a_crystal_at_rest_and_tells_of_a_changing_energy(start_cluster):
    trip = RoundTrip(start_cluster, CRYSTAL)
    trip.view.set_description({"energy": {"incident_energy": 70}}, at=161)
    trip.count()
    text, said = draft_of(trip)
    assert "\nub = [0.25," in text
    assert "a replay will stop at this: the incident_energy changes" in said


def test_a_replay_has_its_runs_omissions(start_cluster):
    trip = RoundTrip(start_cluster)
    options = {"program": trip.cluster.program, "follow_timing": False}
    with contextlib.ExitStack() as stack:
        timing, a, b, m, sample = [
            stack.enter_context(halvard.Source("x", name, trip.cluster.client_file, **options))
            for name in ("timing", "a", "b", "m", "sample")
        ]
        for pulse in range(60, LAST):
            timing.send_pulse(pulse, time_of(pulse), 1)
            if pulse == 130:
                a.declare_omission("packets were unreadable")
                sample.declare_omission("a reading was unreadable")
            for source, ids in (a, [1]), (b, [5]), (m, None):
                source.send_events(pulse, ids, [5000], last=True)
            sample.close_through(pulse)
    live = trip.cluster.audited_run(1)["omissions"]
    assert len(live) == 2
    trip.cluster.run("export", "x", "--run", 1, "--output", trip.file)
    trip.play()
    assert trip.cluster.audited_run(2)["omissions"] == live
