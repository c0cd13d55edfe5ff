"""What a scientist's own program publishes for a run, and where that shows."""

import contextlib
import dataclasses
import itertools
import queue
import threading
from concurrent.futures import ThreadPoolExecutor

import h5py
import halvard
import numpy as np
import pytest
from halvard import RefusedError, ResultAxis
from harness.cluster import UNRAISED
from harness.program import PATIENCE, wait_for
from pytest import approx
from test_slices import FACILITY, open_lab

KEYS = """
histogram = [
  { name = "tof", axis = "tof", range = [0, 16000], bins = 4 },
  { name = "q", axis = "q", range = [1, 9], bins = 4 },
  { name = "colour", axis = "wavelength", range = [1, 5], bins = 4 },
]
"""
EVENTS = {"a": ([0] * 5, [3_000_000, 6_000_000, 6_500_000, 9_000_000, 12_500_000])}


class Bench:
    """Plays pulses only when a test says so."""

    def __init__(self, lab):
        self.lab, self.view, self.cluster, self.pulse = lab, lab.view, lab.cluster, 600
        self.play(6)

    def play(self, pulses):
        for pulse in range(self.pulse, self.pulse + pulses):
            self.lab.play(pulse, EVENTS)
        self.pulse += pulses
        self.lab.flush()
        wait_for(lambda: self.shown() == self.pulse - 1, "the pulses to be shown")

    def shown(self):
        return self.view.histogram("tof", last=1).last_pulse

    def start(self, **more):
        run = self.view.start_run(at=self.pulse, **more)
        self.play(12)
        return run

    def stop(self, run):
        self.cluster.api("commands", {"command": "stop_run", "run": run})
        self.play(12)
        return self.view.wait_for_run(run, PATIENCE)

    def count(self, **more):
        return self.stop(self.start(**more)).id


@contextlib.contextmanager
def open_bench(start, keys=""):
    with open_lab(start, KEYS + keys, sources=()) as lab:
        yield Bench(lab)


@pytest.fixture(scope="module")
def bench(start_shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    with open_bench(start_shared_cluster, f'export = "{folder}/{{run}}.nxs"') as bench:
        yield bench


def publish_each_kind(view, run):
    view.publish("centre", 3.135, error=0.002, unit="Å", run=run)
    view.publish("map", [np.ma.masked_equal([1, 2, 3], 2), [4, 5, np.inf]], error=0.5, run=run)
    view.publish("line", np.arange(4), of=view.histogram("tof", run=run))
    peaks = {"hkl": ["111", "<b>2 2 0"], "d": np.array([3.1, 1.9])}
    view.publish("peaks", peaks, error={"d": [0.1, 0.2]}, unit={"d": "angstrom"}, run=run)


def test_each_kind_is_given_back_to_another_viewer_as_it_was_published(bench):
    run = bench.count()
    publish_each_kind(bench.view, run)
    other = halvard.connect("x", bench.cluster.client_file, patience=PATIENCE)
    other._gateways.move_on()
    centre, record = other.result("centre"), other.run(run)
    assert (centre.value, centre.error, centre.unit, centre.version) == (3.135, 0.002, "Å", 1)
    assert (centre.first_pulse, centre.last_pulse) == (record.first_pulse, record.last_pulse)
    assert (centre.run, centre.by, centre.out_of_date) == (run, record.started_by, None)
    grid = other.result("map", run=run)
    np.testing.assert_array_equal(grid.value, [[1, np.nan, 3], [4, 5, np.nan]])
    np.testing.assert_array_equal(grid.error, np.full((2, 3), 0.5))
    line = other.result("line", run=run)
    assert (line.error, line.axes[0].name, line.axes[0].unit) == (None, "tof", "us")
    assert list(line.axes[0].places) == [0, 4000, 8000, 12000, 16000]
    peaks = other.result("peaks", run=run)
    assert (list(peaks.value["hkl"]), list(peaks.error["d"])) == (["111", "<b>2 2 0"], [0.1, 0.2])
    assert peaks.unit == {"hkl": "", "d": "angstrom"}

    assert other.publish("centre", np.nan, run=run) == 2
    assert np.isnan(bench.view.wait_for_result("centre", run=run, after=1, timeout=PATIENCE).value)
    bench.view.withdraw("centre", run=run)
    with pytest.raises(RefusedError, match="no result 'centre'"):
        other.result("centre", run=run)
    assert other.publish("centre", 1, run=run) == 3


def test_a_result_is_a_column_of_its_own_point_however_late_it_comes(bench):
    runs = [bench.count(fields={"scan": "ramp"}) for _ in range(3)]
    bench.view.publish("centre", 3.2, error=0.1, unit="angstrom", run=runs[2])
    first = bench.view.run(runs[0]).first_pulse
    bench.view.publish("centre", 3.1, unit="angstrom", run=runs[0], pulses=(first, first + 5))
    bench.view.publish("counts", [1, 2], run=runs[1])
    scan = bench.view.scan("ramp")
    np.testing.assert_array_equal(scan["centre"], [3.1, np.nan, 3.2])
    np.testing.assert_array_equal(scan["centre_error"], [np.nan, np.nan, 0.1])
    assert (list(scan["centre_out_of_date"]), scan.units["centre"]) == ([1, 0, 0], "angstrom")
    assert (scan["counts"].all(), list(scan["counts_"][1])) == (True, [1, 2])


def test_a_result_says_when_it_is_out_of_date(bench):
    view, run = bench.view, bench.start()
    view.publish("early", 1, of=view.histogram("tof", run=run))
    bench.play(60)
    assert (view.result("early").out_of_date, view.result("early").behind_s) == (None, 1)
    bench.play(300)
    assert "lacks the last 6.0 s" in view.result("early").out_of_date
    view.publish("live", 1, of=view.curve("tof", run=run))
    bench.stop(run)
    view.publish("final", 1, of=view.histogram("tof", run=run))
    assert view.result("final").out_of_date is None
    assert view.result("early").out_of_date


def test_late_events_between_reading_and_publishing_put_a_result_out_of_date(bench):
    view, run = bench.view, bench.count()

    def read():
        return [get("tof", run=run, part="all") for get in (view.histogram, view.curve)]

    before = read()
    late = [0] * 50, [3_000_000] * 50
    bench.lab.sources["a"].send_events(before[0].first_pulse + 1, *late, late=True)
    bench.play(12)
    wait_for(lambda: read()[0].counts.sum() == before[0].counts.sum() + 50, "the late events")
    for sources, cause in (before, "late events have come since"), (read(), None):
        for source in sources:
            view.publish("total", 1, of=source)
            assert view.result("total", run=run).out_of_date == cause


def causes_in_file(path):
    with h5py.File(path) as root:
        return {name: one.attrs.get("out_of_date") for name, one in root["entry/results"].items()}


def test_a_result_is_out_of_date_by_a_reference_that_was_still_counting(bench):
    view, run = bench.view, bench.count(fields={"scan": "referred"})
    vanadium = bench.start()
    own, early = (view.histogram("q", run=one) for one in (run, vanadium))
    for key in "reference", "background", "also":
        view.publish(key, 1, of=view.curve("q", run=run, **{key: vanadium}))
    view.publish("gain", np.ones(4), of=[own, early])
    bench.play(12)
    cause = f"it lacks the last counts of run {vanadium}, which it used"
    assert view.result("reference", run=run).out_of_date == cause
    bench.stop(vanadium)
    view.publish("slow", 1, of=[own, early])
    view.publish("corrected", 1, of=view.curve("q", run=run, factor="gain"))
    view.publish("derived", 1, of=view.result("reference", run=run))
    view.publish("final", 1, of=view.curve("q", run=run, reference=vanadium))
    causes = {name: one["out_of_date"] for name, one in view.run(run).results.items()}
    assert causes == {**dict.fromkeys(causes, cause), "final": None}
    assert len(causes) == 8
    assert list(view.scan("referred")["reference_out_of_date"]) == [1]
    assert causes_in_file(view.wait_for_file(run, PATIENCE)) == causes
    with pytest.raises(RefusedError, match="no run 999"):
        view.publish("a", 1, of=[own, dataclasses.replace(early, run=999)])


def test_a_result_follows_what_becomes_of_the_runs_and_results_that_it_used(bench, tmp_path):
    view, vanadium, run = bench.view, bench.count(), bench.count()
    view.publish("gain", np.ones(4), of=view.curve("q", run=run))
    view.publish("gain", np.ones(4), of=view.curve("q", run=run, factor="gain"))
    view.publish("corrected", 1, of=view.curve("q", run=run, factor="gain"))
    view.publish("ratio", 1, of=view.curve("q", run=run, reference=vanadium))
    causes = dict.fromkeys(["gain", "corrected", "ratio"])
    assert causes_in_file(view.wait_for_file(run, PATIENCE)) == causes

    view.publish("gain", np.full(4, 2), of=view.curve("q", run=run))
    causes["corrected"] = f"'gain' of run {run}, which it used, has changed since"
    assert view.result("corrected", run=run).out_of_date == causes["corrected"]
    wait_for(lambda: causes_in_file(view.wait_for_file(run, PATIENCE)) == causes, "a new file")

    bench.lab.sources["a"].send_events(view.run(vanadium).first_pulse, [0], [3_000_000], late=True)
    bench.play(12)
    causes["ratio"] = f"run {vanadium}, which it used, has gained late events since"
    wait_for(lambda: view.result("ratio", run=run).out_of_date == causes["ratio"], "the news")
    bench.cluster.run("export", "x", "--run", run, "--output", tmp_path / "own.nxs")
    wait_for(lambda: causes_in_file(view.wait_for_file(run, PATIENCE)) == causes, "a new file")
    assert causes_in_file(tmp_path / "own.nxs") == causes
    view.publish("ratio", 1, of=view.curve("q", run=run, reference=vanadium))
    assert view.result("ratio", run=run).out_of_date is None


def test_a_run_does_not_stop_on_a_result_whose_reference_has_counted_more(bench):
    view, vanadium = bench.view, bench.start()
    early = view.histogram("q", run=vanadium)
    bench.play(12)
    bench.stop(vanadium)
    whole = view.histogram("q", run=vanadium)
    bench.lab.sources["a"].send_events(whole.first_pulse, [0], [3_000_000], late=True)
    run = bench.start(result="ratio", relative_error=0.5)
    wait_for(lambda: view.histogram("q", run=vanadium).late_events == 1, "the late event")
    for reference in early, whole:
        view.publish("ratio", 3, error=0.1, of=[view.histogram("q", run=run), reference])
        bench.play(24)
        assert view.run(run).stopped_by == ""
    view.publish("ratio", 3, error=0.1, of=view.curve("q", run=run, reference=vanadium))
    wait_for(lambda: view.run(run).stopped_by == "preset", "the stop")
    bench.play(12)
    view.wait_for_run(run, PATIENCE)


def test_a_run_stops_only_on_its_own_current_result(bench):
    view, earlier = bench.view, bench.count()
    run = bench.start(result="centre", relative_error=0.5)
    old = view.histogram("tof", run=run)
    bench.play(360)
    view.publish("centre", 3, error=0.1, run=earlier)
    view.publish("other", 3, error=0.1, run=run)
    for more in {"error": 0.1, "of": old}, {"error": 1.6}, {"error": 0}, {"error": np.nan}:
        view.publish("centre", 3, run=run, **more)
        bench.play(12)
    with pytest.raises(RefusedError, match="must be a number with an error"):
        view.publish("centre", 3, run=run)
    bench.cluster.kill_all("root")
    bench.play(12)
    assert view.run(run).stopped_by == ""
    view.publish("centre", -3, error=1.4, run=run)
    wait_for(lambda: view.run(run).stopped_by == "preset", "the stop")
    bench.play(12)
    view.wait_for_run(run, PATIENCE)


def test_a_curve_takes_a_factor_and_a_resolution_and_names_their_versions(bench, tmp_path):
    view, run, other = bench.view, bench.count(), bench.count()
    plain = view.curve("q", run=run)
    view.publish("gain", np.ones(4), of=plain)
    view.publish("gain", [1, 2, 3, 4], error=[0.5] * 4, of=plain)
    widths = [0.1, 0.2, 0.3, 0.4]
    view.publish("dq", widths, unit="1/angstrom", of=view.curve("q", run=other))
    recipe = {"run": run, "factor": "gain", "resolution": "dq", "resolution_run": other}
    curve = view.curve("q", **recipe)
    assert curve.values == approx(plain.values * [1, 2, 3, 4])
    assert curve.errors == approx(np.hypot(plain.errors * [1, 2, 3, 4], plain.values / 2))
    assert (list(curve.resolution), curve.notes, plain.resolution) == (widths, [], None)
    named = {"factor_run": run, "factor_version": 2, "resolution_version": 1}
    assert named.items() <= curve.recipe.items()
    assert view.curve("q", x=1, width=2, **recipe).values == approx(curve.values[1:3])
    view.save_curve(tmp_path / "q.h5", "q", **recipe)
    with h5py.File(tmp_path / "q.h5") as root:
        data = root["sasentry01/sasdata01"]
        assert list(data[data["Q"].attrs["resolutions"]]) == widths
    view.save_curve(tmp_path / "q.csv", "q", **recipe)
    assert list(np.loadtxt(tmp_path / "q.csv", delimiter=",", skiprows=1)[:, 4]) == widths

    view.publish("bare", [1, 2, 3, 4], run=run)
    view.publish("shifted", [1] * 4, axes=[ResultAxis("q", np.linspace(1.1, 9.1, 5))], run=run)
    for name, more, cause in (
        ("colour", {"factor": "gain"}, "other bins: 4 of q from 1 to 9"),
        ("q", {"factor": "gain", "columns": 2}, "other bins"),
        ("q", {"factor": "shifted"}, "other bins"),
        ("q", {"factor": "bare"}, "does not say what its bins are"),
        ("q", {"factor": "gain", "factor_version": 1}, "is at version 2"),
        ("q", {"factor": "dq", "factor_run": other}, "has no unit"),
        ("q", {"resolution": "gain"}, "is in 1/angstrom"),
        ("q", {"factor": "dq"}, "has no result 'dq'"),
    ):
        with pytest.raises(RefusedError, match=cause):
            view.curve(name, run=run, **more)


def test_a_factor_serves_only_a_curve_along_its_own_vector(bench):
    view, run = bench.view, bench.count()
    for name, vector in ("one", (1, 0.5, 0)), ("other", (1, 0, 1)), ("plain", None):
        view.reduce(name, halvard.Axis("h", -9, 9, 2, vector=vector), run=run)
    for source in view.curve("one", run=run), view.histogram("one", run=run), None:
        axes = None if source else view.result("gain", run=run).axes
        view.publish("gain", [2, 2], of=source, axes=axes, run=run)
        view.curve("one", run=run, factor="gain")
        for name in "other", "plain":
            with pytest.raises(RefusedError, match=r"other bins: 2 of h along \[1 0.5 0\]"):
                view.curve(name, run=run, factor="gain")
    with h5py.File(view.wait_for_file(run, PATIENCE)) as root:
        assert root["entry/results/gain/h"].attrs["long_name"] == "h along [1 0.5 0]"


def test_stated_pulses_do_not_hide_that_the_counts_were_incomplete(bench):
    view, run = bench.view, bench.count()
    read = dataclasses.replace(view.histogram("tof", run=run), complete=False)
    view.publish("a", 1, of=read, pulses=(read.first_pulse, read.last_pulse))
    assert "before the run's counts were final" in view.result("a", run=run).out_of_date


def test_a_factor_by_wavelength_follows_a_curve_that_is_turned_to_qz(bench, tmp_path):
    view, run = bench.view, bench.start()
    view.publish("gain", [1, 2, 3, 4], of=view.histogram("colour", run=run))
    bench.play(12)
    bench.stop(run)
    plain = view.curve("colour", run=run, angle=1)
    view.publish("dq", plain.centres / 50, unit="1/angstrom", of=plain)
    recipe = {"run": run, "angle": 1, "factor": "gain", "resolution": "dq"}
    curve = view.curve("colour", **recipe)
    assert curve.values == approx(plain.values * [4, 3, 2, 1])
    assert curve.notes == [f"The factor 'gain' of run {run}, version 1, is out of date."]
    view.save_curve(tmp_path / "r.ort", "colour", **recipe)
    points = np.loadtxt(tmp_path / "r.ort")
    assert points[:, 3] == approx(points[:, 0] / 50)
    assert "error_of: Qz" in (tmp_path / "r.ort").read_text()


def test_the_runs_file_gains_results_that_come_after_it(bench, tmp_path):
    view, run = bench.view, bench.start()
    view.publish("live", 1, run=run)
    bench.play(12)
    bench.stop(run)
    view.wait_for_file(run, PATIENCE)
    publish_each_kind(view, run)
    bench.cluster.run("export", "x", "--run", run, "--output", tmp_path / "own.nxs")
    for path in view.fetch_file(run, tmp_path, timeout=PATIENCE), tmp_path / "own.nxs":
        with h5py.File(path) as root:
            results = root["entry/results"]
            assert (results["centre/value"][()], results["centre/value_errors"][()]) == (
                3.135,
                0.002,
            )
            assert results["centre/value"].attrs["units"] == "Å"
            assert ["out_of_date" in results[name].attrs for name in ("live", "centre")] == [1, 0]
            assert (results["map/value"].shape, len(results["line/tof"])) == ((2, 3), 5)
            assert list(results["peaks/hkl"].asstr()) == ["111", "<b>2 2 0"]
    bench.cluster.run("archive", "delete", "x", "--run", run)
    view.publish("after", [7], run=run)
    view.wait_for_file(run, PATIENCE)
    with h5py.File(view.run(run).file["supplements"][-1]["path"]) as root:
        assert list(root["entry/results/after/value"]) == [7]


def test_the_runs_file_loses_its_last_result_too(bench):
    view, run = bench.view, bench.count()
    view.publish("wrong", 1, run=run)
    view.wait_for_file(run, PATIENCE)
    view.withdraw("wrong", run=run)
    with h5py.File(view.wait_for_file(run, PATIENCE)) as root:
        assert "entry/results" not in root


def test_what_is_wrong_or_too_large_is_refused_and_changes_nothing(bench):
    view, run = bench.view, bench.count()
    view.publish("a", 1, run=run)
    for value, more, cause in (
        (1, {"error": -1}, "an error cannot be -1"),
        ("1", {}, "real numbers"),
        ([1, 2], {"error": [1, 2, 3]}, "shape"),
        ([1, 2], {"axes": [ResultAxis("x", [3, 2, 1])]}, "must rise"),
        ({"x": [1, 2], "y": [1]}, {}, "list of 2 items"),
        (1, {"pulses": (1, 2)}, "not of this run"),
        (1, {"unit": "m" * 65}, "at most 64 bytes"),
        (np.zeros(600_000), {"error": 1}, "at most 1048576 numbers"),
        (1, {"run": 999}, "no run 999"),
    ):
        with pytest.raises(halvard.HalvardError, match=cause):
            view.publish("a", value, **{"run": run, **more})
    with pytest.raises(RefusedError, match="not a valid name"):
        view.publish("a/b", 1, run=run)
    assert view.result("a", run=run).version == 1


def test_publishing_needs_the_right_to_steer(bench, tmp_path):
    run, file = bench.count(), tmp_path / "client.toml"
    bench.view.publish("a", 1, run=run)
    bench.cluster.run("token", "create", "guest", "--watch", "x", "--output", file)
    guest = halvard.connect("x", file, patience=PATIENCE)
    for change in lambda: guest.publish("a", 2, run=run), lambda: guest.withdraw("a", run=run):
        with pytest.raises(RefusedError, match="right to steer"):
            change()
    assert guest.result("a", run=run).value == 1


def test_a_copy_that_was_held_up_undoes_nothing(bench):
    run = bench.count()
    first = {"id": 7, "name": "a", "value": 1, "if_version": 0}
    assert [bench.cluster.api(f"publications/{run}", first)["version"] for _ in "ab"] == [1, 1]
    for value in range(2, 12):
        bench.view.publish("a", value, run=run)
    assert bench.cluster.api(f"publications/{run}", first) == {"saved": False, "version": 11}
    assert bench.view.result("a", run=run).value == 11


def test_a_subscription_calls_in_the_background_and_outlasts_failures(bench):
    frames = queue.SimpleQueue()

    def take(frame):
        frames.put((threading.current_thread(), frame))
        raise ValueError("a bad fit")

    def next_frame():
        bench.play(6)
        while (found := frames.get(timeout=PATIENCE))[1].last_pulse < bench.pulse - 1:
            pass
        assert found[0] is not threading.current_thread()
        return found[1]

    with bench.view.subscribe(take, "tof") as subscription:
        assert next_frame().histograms["tof"].first_pulse == bench.pulse - 6
        bench.cluster.kill_all("gateway")
        next_frame()
        assert (subscription.active, str(subscription.error)) == (True, "a bad fit")
    calls = frames.qsize()
    bench.play(6)
    wait_for(lambda: not subscription._thread.is_alive(), "its thread to end")
    assert (frames.qsize(), subscription.active) == (calls, False)
    with pytest.raises(halvard.HalvardError, match="lacks one of the histograms"):
        bench.view.subscribe(take, "absent")


def test_no_acknowledged_result_is_lost_or_goes_back_while_processes_die(start_cluster):
    cluster = start_cluster(text=FACILITY + KEYS)
    writer, reader = (halvard.connect("x", cluster.client_file, patience=PATIENCE) for _ in "ab")
    reader._gateways.move_on()
    generator = cluster.start_generator(600, rate="10k", run=False)
    run, saved, stop = writer.start_run(), [], threading.Event()

    def publish():
        for number in itertools.count(1):
            saved.append(writer.publish("a", [number] * 100, run=run))
            if stop.is_set():
                return

    def check_progress():
        before = len(saved)
        wait_for(lambda: len(saved) > before + 1, "more to be saved")
        least, found = len(saved), reader.result("a", run=run)
        assert found.version >= least
        assert list(found.value) == [found.version] * 100

    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(publish)
        try:
            check_progress()
            for role in "gateway", "log", "root", "etcd", "gateway":
                cluster.kill(role)
                check_progress()
            for gateway in cluster.roll_call(roles=["gateway"]):
                with cluster.paused(gateway):
                    check_progress()
            # The root must get its turn at the catalogue all the same.
            reader.stop_run(run, timeout=PATIENCE)
            assert cluster.audited_run(run)["audit"] == "equal"
            check_progress()
        finally:
            stop.set()
        publishing.result()
    assert saved == list(range(1, len(saved) + 1))
    generator.stop()
    cluster.kill_everything()
    cluster.start()
    found = halvard.connect("x", cluster.client_file, patience=PATIENCE).result("a", run=run)
    assert list(found.value) == [len(saved)] * 100


def test_results_wait_for_the_format_level(start_cluster):
    cluster = start_cluster(text=FACILITY, env=UNRAISED)
    view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    with pytest.raises(RefusedError, match="halvard level --raise"):
        view.start_run(result="a", relative_error=0.1)
    with pytest.raises(RefusedError, match="halvard level --raise"):
        view.publish("a", 1, run=view.start_run())
