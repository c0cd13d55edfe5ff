"""A replay of an export, with odd names, odd pulse times, and skipped IDs at the run's ends."""

import h5py
import pytest
from halvard import Source

INSTRUMENT = """
[[instrument]]
name = "x"
pulse_hz = 20
processes = {{ workers = 1, nodes = 1, mergers = 0 }}
bank = [{{ name = "{bank}", width = 4, height = 1, first_id = 1, source = "north" }}]
sensor = [{{ name = "{sensor}", unit = "K", source = "sample" }}]
"""
FIRST, PULSES = 100, 60
PERIOD_NS, HOUR_NS = 50_000_000, 3600 * 10**9


def true_time(at):
    return 10**18 + at * PERIOD_NS


class Trip:
    """Records run 1 and exports it. Each pulse has a reading of its place in the run."""

    def __init__(self, start_cluster, bank="a", sensor="t"):
        self.cluster = start_cluster(text=INSTRUMENT.format(bank=bank, sensor=sensor))
        self.sensor, self.file = sensor, self.cluster.directory / "1.nxs"

    def record(self, times=None, skipped=(), dated=False):
        cluster = self.cluster
        cluster.run("run", "start", "x", "--at", FIRST)
        cluster.run("run", "stop", "x", "--at", FIRST + PULSES, "--no-wait")
        timing, north, sample = sources = [
            Source("x", name, cluster=cluster.client_file, program=cluster.program)
            for name in ("timing", "north", "sample")
        ]
        for at in range(-FIRST, PULSES + 1):
            pulse = FIRST + at
            if -1 <= at < PULSES:
                time_ns = true_time(at) + PERIOD_NS // 2 if dated else None
                sample.send_reading(self.sensor, at, pulse=pulse, time_ns=time_ns)
            if at not in skipped:
                north.send_events(pulse, [1], [1000], last=True)
                timing.send_pulse(pulse, (times or {}).get(at, true_time(at)), charge_uah=1)
        for source in sources:
            source.sign_off()
        outcome = self.outcome(1)
        cluster.run("export", "x", "--run", 1, "--output", self.file)
        return outcome

    def drop_pulses_of_readings(self):
        """Makes the export like one of an earlier release."""
        with h5py.File(self.file, "r+") as root:
            del root[f"entry/DASlogs/{self.sensor}/pulse_id"]

    def replay(self):
        played = self.cluster.run("replay", self.file, "--instrument", "x", "--run", "--fast")
        return self.outcome(int(played.stdout.split()[1]))

    def outcome(self, number):
        run = self.cluster.audited_run(number)
        first, last = run["first_pulse"], run["last_pulse"]
        readings = {
            (reading["pulse"] - first, reading["value"])
            for frame in self.cluster.all_frames()
            for reading in frame["readings"]
            if first <= reading["pulse"] <= last
        }
        exposure = {key: run["exposure"][key] for key in ("counts", "seconds", "charge_uah")}
        return exposure | {"ids": last + 1 - first, "readings": readings}


EACH_IN_ITS_PULSE = {(at, at) for at in range(PULSES)}


@pytest.mark.parametrize(
    ("times", "dated"),
    [
        ({30: true_time(30) + HOUR_NS}, True),
        ({30: 1}, True),
        ({30: 2**63 - 1}, True),
        ({0: true_time(0) + HOUR_NS, 59: true_time(59) - HOUR_NS}, True),
        ({0: true_time(0) + HOUR_NS, 59: true_time(59) - HOUR_NS}, False),
        ({at: true_time(at) - HOUR_NS for at in range(20, 61)}, False),
    ],
    ids=["ahead", "zero", "impossible", "ends", "ends_undated", "set_back"],
)
def test_wrong_pulse_times_move_no_readings(start_cluster, times, dated):
    trip = Trip(start_cluster)
    first = trip.record(times, dated=dated)
    assert first["readings"] == EACH_IN_ITS_PULSE
    assert trip.replay() == first
    trip.drop_pulses_of_readings()
    assert trip.replay() == first


def test_a_clock_that_is_set_back_a_little_moves_no_readings(start_cluster):
    trip = Trip(start_cluster)
    first = trip.record({at: true_time(at - 10) for at in range(30, 61)})
    assert first["readings"] == EACH_IN_ITS_PULSE
    assert trip.replay() == first


def test_readings_of_skipped_ids_keep_them(start_cluster):
    trip = Trip(start_cluster)
    first = trip.record(skipped=range(20, 50))
    assert first["readings"] == EACH_IN_ITS_PULSE
    assert trip.replay() == first


@pytest.mark.parametrize(
    ("bank", "sensor"),
    [
        ("late_events", "pulse_charge"),
        ("bank_error", "value"),
        ("undeclared_events", "value_log"),
        ("rejected_events", "event_time_offset"),
    ],
)
def test_no_name_is_left_out(start_cluster, bank, sensor):
    trip = Trip(start_cluster, bank, sensor)
    first = trip.record()
    assert (first["counts"], first["readings"]) == (PULSES, EACH_IN_ITS_PULSE)
    assert trip.replay() == first
    draft = trip.file.with_name("draft.toml")
    trip.cluster.run("draft", trip.file, "--output", draft)
    assert f'"{sensor}"' in draft.read_text()


@pytest.mark.parametrize(("since", "periods"), [(0, 55), (-30, 50)], ids=["brief", "gap"])
def test_skipped_ids_at_the_ends_are_kept(start_cluster, since, periods):
    trip = Trip(start_cluster)
    first = trip.record(skipped=[*range(since, 5), *range(55, 60)])
    assert first["readings"] == EACH_IN_ITS_PULSE
    assert first["seconds"] >= periods / 20
    assert trip.replay() == first
    trip.drop_pulses_of_readings()
    assert trip.replay() == first


def test_a_few_skipped_ids_at_a_runs_end_count_as_time(start_cluster):
    seconds = Trip(start_cluster).record(skipped=range(55, 60))["seconds"]
    assert seconds == PULSES / 20


def test_a_run_that_ends_in_skipped_ids_finishes_while_timing_stands(start_cluster):
    cluster = Trip(start_cluster).cluster
    cluster.run("run", "start", "x", "--at", FIRST)
    cluster.run("run", "stop", "x", "--at", FIRST + PULSES, "--no-wait")
    with Source("x", "timing", cluster=cluster.client_file, program=cluster.program) as timing:
        for at in range(55):
            timing.send_pulse(FIRST + at, true_time(at), charge_uah=1)
        timing.close_through(FIRST + PULSES - 1)
        cluster.audited_run(1)
        # They prove to be the start of a gap.
        timing.send_pulse(FIRST + 200, true_time(200), charge_uah=1)
    assert cluster.audited_run(1)["exposure"]["seconds"] == 55 / 20


def test_marks_reach_frames_and_the_next_export(start_cluster):
    trip = Trip(start_cluster)
    trip.record()
    # By place in the run: the placement, and how far the bounds are from the reading's pulse.
    marks = {1: (1, -4, 3), 20: (2, -9, -8), 30: (1, None, None), 41: (3, None, None)}
    with h5py.File(trip.file, "r+") as root:
        log = root["entry/DASlogs/t"]
        rows = [(at, *marks.get(at, (0, None, None))) for at in log["value"][:].astype(int)]
        log["placement"] = [row[1] for row in rows]
        for name, column in (("earliest_pulse_id", 2), ("latest_pulse_id", 3)):
            log[name] = [
                -1 if row[column] is None else FIRST + row[0] + row[column] for row in rows
            ]

    names = ["exact", "estimated", "late", "unplaced"]
    for run in (2, 3):
        trip.replay()
        frames = [one for one in trip.cluster.frames() if one["run"] == run and one["complete"]]
        shown = {
            one["value"]: (
                names.index(one["placement"]),
                *(
                    one.get(end) and one[end] - one["pulse"]
                    for end in ("earliest_pulse", "latest_pulse")
                ),
            )
            for frame in frames
            for one in frame["readings"]
            if "placement" in one
        }
        assert shown == marks
        record = trip.cluster.audited_run(run)
        unplaced = record["first_pulse"] + 41
        gap = {"sensor": "t", "first_pulse": unplaced, "last_pulse": unplaced}
        assert record["sensor_gaps"] == [gap]
        trip.cluster.run("export", "x", "--run", run, "--output", trip.file)
