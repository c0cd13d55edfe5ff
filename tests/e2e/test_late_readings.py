"""What learns of a reading that comes after its windows were closed."""

import h5py
import halvard
import pytest
from halvard._stream import Deadline
from harness.program import PATIENCE, wait_for
from test_doubted_values import FACILITY, Bench

TOF = halvard.Axis("tof", 0, 16000, 1)
HEAT = halvard.Axis("sensor", 0, 20, 2, sensor="t")
TIMES = '{ name = "times", axis = "tof", range = [0, 16000], bins = 1 }'


@pytest.fixture
def bench(start_cluster, tmp_path):
    text = FACILITY.replace("pulse_hz", f'export = "{tmp_path}/files/{{run}}.nxs"\npulse_hz')
    text = text.replace("histogram = [", f"histogram = [{TIMES},")
    with Bench(start_cluster(text=text)) as made:
        yield made


def take_a_run(bench):
    """Of pulses 612 to 617."""
    run = bench.view.start_run(at=612, seconds=0.1)
    bench.play(18)
    bench.view.wait_for_run(run, PATIENCE)
    return run


def send_late(bench, value, pulse):
    """Returns once a frame has listed it."""
    with bench.source("sample") as sample:
        sample._send({"readings": [{"name": "t", "value": value, "pulse": pulse}], "late": True})
    bench.play(12)
    bench.complete()


def send_refused(bench):
    bench.bank.close()
    outcomes = []
    bench.bank = bench.source("a", on_outcome=outcomes.append)
    bench.bank.send_events(614, [0], [5_000_000])
    wait_for(lambda: any(one.fate == "refused" for one in outcomes), "the events' outcome")
    bench.play(12)
    bench.complete()


def doubt(first, last):
    return [{"sensor": "t", "first_pulse": first, "last_pulse": last}]


@pytest.mark.parametrize(("value", "pulse", "sure"), [(15, 612, 0), (15, 614, 2), (4.5, 612, 6)])
def test_a_later_reduction_heeds_a_late_reading(bench, value, pulse, sure):
    view, run = bench.view, take_a_run(bench)
    send_late(bench, value, pulse)
    wait_for(lambda: view.run(run).sensor_doubts, "the run's doubt")
    cold = view.reduce("cold", TOF, run=run, where={"t": (3, 5)})
    sliced = view.reduce("again", HEAT, run=run)
    assert cold.counts.sum() == sure
    assert sliced.counts.ravel().tolist() == sliced.slices.pulses.tolist() == [sure, 0]
    assert cold.sensor_doubts == sliced.sensor_doubts == []
    bench.cluster.run("recount", "x", "--run", run)


def test_a_reduction_leaves_out_only_the_pulses_of_each_of_many_late_readings(bench):
    run = bench.view.start_run(at=612)
    bench.play(6)
    for _ in range(20):
        bench.play(6)
        bench.complete()
        send_late(bench, 15, bench.pulse - 2)
        with bench.source("sample", follow_timing=False) as sample:
            sample.send_reading("t", 4, pulse=bench.pulse)
    bench.view.stop_run()
    record = bench.view.wait_for_run(run, PATIENCE)
    assert len(record.sensor_doubts) == 16
    assert bench.view.reduce("cold", TOF, run=run, where={"t": (3, 5)}).counts.sum() == 20 * 4
    bench.cluster.run("recount", "x", "--run", run)


def test_what_was_counted_before_a_late_reading_says_what_is_doubted(bench, tmp_path):
    view, run = bench.view, take_a_run(bench)
    assert view.reduce("first", TOF, run=run, where={"t": (3, 5)}).counts.sum() == 6
    send_late(bench, 4.5, 614)
    wait_for(lambda: view.run(run).sensor_doubts, "the run's doubt")
    assert view.reduce("second", HEAT, run=run).counts.sum() == 6
    send_late(bench, 15, 616)
    for name in "heat", "first", "second":
        found = wait_for(lambda name=name: view.histogram(name, run=run).sensor_doubts, "its doubt")
        assert found == doubt(614, 617)
    assert view.histogram("q", run=run).sensor_doubts == []
    wait_for(lambda: "'t' came late" in str(view.curve("first", run=run).notes), "the note")
    assert view.reduce("third", HEAT, run=run).counts.sum() == 4
    bench.cluster.run("recount", "x", "--run", run)
    bench.cluster.run("export", "x", "--run", run, "--output", tmp_path / "own.nxs")
    with h5py.File(tmp_path / "own.nxs") as root:
        names = []
        root.visit(names.append)
        doubted = {one.split("/")[-1] for one in names if "doubted_sensors" in root[one].attrs}
    assert doubted == {"heat_histogram", "first_histogram", "second_histogram"}


@pytest.mark.parametrize("late", [False, True])
def test_no_wait_ends_on_a_reading_that_is_stale_when_it_is_listed_without_beam(bench, late):
    def skip(ids):
        bench.pulse += ids
        for source in bench.timing, bench.bank:
            source.close_through(bench.pulse - 1)
            source.flush(PATIENCE)

    def send(value, pulse, late=False):
        with bench.source("sample", follow_timing=False) as sample:
            reading = {"name": "probe", "value": value, "pulse": pulse}
            sample._send({"readings": [reading], "late": late})

    bench.play(72)
    bench.complete()
    # The wait is to see every frame from here on.
    frames = bench.view._final_from_now(Deadline(PATIENCE))
    bench.view._final_from_now = lambda _: frames
    stale = bench.pulse
    if late:
        skip(120)
        with bench.source("sample", follow_timing=False) as sample:
            sample.close_through(bench.pulse - 1)
    send(7, stale, late)
    skip(6 if late else 120)
    wait_for(
        lambda: any(one["value"] == 7 for f in bench.frames() for one in f["readings"]),
        "the stale reading's frame",
    )
    send(7.5, bench.pulse)
    skip(6)
    found = bench.view.wait_for_reading("probe", 7, tolerance=1)
    last = found.readings[-1]
    assert found.last_pulse - (last.earliest_pulse or last.pulse) <= 60


def test_a_runs_curve_csv_and_scan_tell_of_events_that_were_shut_out(bench):
    view, run = bench.view, take_a_run(bench)
    note = "Run 1 has an omission of 'a', so its rate may be off."
    assert note not in view.curve("q", run=run).notes
    assert "omissions" not in view.scan([run])
    send_refused(bench)
    wait_for(lambda: note in view.curve("q", run=run).notes, "the curve's note")
    assert note in bench.cluster.run("histogram", "csv", "x", "q", "--run", run).stderr
    assert view.scan([run])["omissions"].tolist() == [1]


def has_field(path, field):
    with h5py.File(path) as root:
        return root.visit(lambda name: name.endswith(field) or None)


@pytest.mark.parametrize("field", ["doubted_pulses", "omissions"])
def test_an_automatic_file_learns_of_a_late_reading_or_omission(bench, field, tmp_path):
    view, run = bench.view, take_a_run(bench)
    first = wait_for(lambda: (view.run(run).file or {}).get("xxh3"), "the run's file")
    if field == "omissions":
        send_refused(bench)
    else:
        send_late(bench, 15, 614)
    wait_for(lambda: view.run(run).file["xxh3"] != first, "the file to be written again")
    (path,) = (tmp_path / "files").glob("*.nxs")
    assert has_field(path, field)
    # Both go by the recorded checksum.
    view.fetch_file(run, tmp_path / "fetched.nxs")
    bench.cluster.run("archive", "delete", "x", "--run", run)


def test_a_deleted_run_gets_a_supplement_for_each_late_reading(bench, tmp_path):
    view, run = bench.view, take_a_run(bench)
    wait_for(lambda: (view.run(run).file or {}).get("xxh3"), "the run's file")
    whole = (tmp_path / "files/1.nxs").read_bytes()
    bench.cluster.run("archive", "delete", "x", "--run", run)
    seen = [None]
    for pulse in 616, 614:
        send_late(bench, 15, pulse)
        wait_for(lambda: view.run(run).file.get("supplements") not in seen, "a new supplement")
        seen.append(view.run(run).file["supplements"])
    (supplement,) = seen[-1]
    assert has_field(supplement["path"], "doubted_pulses")
    assert (tmp_path / "files/1.nxs").read_bytes() == whole


def test_a_gated_run_and_a_range_of_pulses_tell_of_a_late_reading(bench, tmp_path):
    run = bench.start(at=612, seconds=0.1, gates={"t": (3, 5)})
    bench.play(18)
    bench.view.wait_for_run(run, PATIENCE)
    send_late(bench, 15, 612)
    for name in "q", "heat":
        for span in {"run": run}, {"pulses": (612, 617)}:
            await_doubt(bench.view, name, span, doubt(612, 617))
    bench.cluster.run("export", "x", "--run", run, "--output", tmp_path / "own.nxs")
    with h5py.File(tmp_path / "own.nxs") as root:
        assert "doubted_sensors" in root["entry/q_histogram"].attrs


def await_doubt(view, name, span, wanted):
    wait_for(lambda: view.histogram(name, **span).sensor_doubts == wanted, "its doubt")
    if wanted:
        wait_for(lambda: "'t' came late" in str(view.curve(name, **span).notes), "its note")


def test_a_range_of_pulses_has_the_doubts_of_each_run_and_says_where_it_has_none(bench):
    bench.start(at=612, seconds=0.1, gates={"t": (3, 5)})
    last = bench.view.start_run(at=618, seconds=0.1)
    bench.play(24)
    bench.view.wait_for_run(last, PATIENCE)
    send_late(bench, 15, 614)
    await_doubt(bench.view, "heat", {"pulses": (612, 623)}, doubt(614, 623))
    await_doubt(bench.view, "q", {"pulses": (612, 623)}, doubt(614, 617))
    await_doubt(bench.view, "q", {"pulses": (618, 623)}, [])
    assert bench.view.histogram("heat", pulses=(624, 629)).sensor_doubts is None
    assert "not known whether" in str(bench.view.curve("heat", pulses=(624, 629)).notes)
    # Of this bench's histograms, only one of times goes by no sensor or motor.
    assert bench.view.curve("times", pulses=(624, 629)).notes == []


def test_a_range_of_pulses_and_a_scan_of_an_old_record_tell_of_an_omission(bench):
    view, run = bench.view, take_a_run(bench)
    before = view.run(run)
    assert view.curve("times", pulses=(612, 617)).notes == []
    send_refused(bench)
    note = "Run 1 has an omission of 'a', so its rate may be off."
    wait_for(lambda: note in view.curve("q", run=run).notes, "the run's note")
    for name, pulses in ("q", (612, 617)), ("times", (612, 617)), ("times", (606, 623)):
        assert view.curve(name, pulses=pulses).notes == [note]
    assert view.curve("times", pulses=(618, 623)).notes == []
    assert view.scan([before], histogram="q")["omissions"].tolist() == [1]


def test_a_range_of_pulses_tells_of_its_runs_late_events(bench):
    view = bench.view
    view.start_run(at=612, seconds=0.1)
    last = view.start_run(at=618, seconds=0.1)
    bench.play(24)
    view.wait_for_run(last, PATIENCE)
    for pulse in 614, 620:
        bench.bank.send_events(pulse, [0], [5_000_000], late=True)
    bench.play(12)
    bench.complete()
    end = "late events. Any that are of these pulses are left out."
    both = [f"Of runs 1 to 2, 2 have {end}"]
    wait_for(lambda: view.curve("times", pulses=(612, 623)).notes == both, "the note")
    assert view.curve("times", pulses=(618, 623)).notes == [f"Run 2 has {end}"]


@pytest.mark.parametrize("change", ["unit", "removal"])
def test_a_run_doubts_a_sensor_that_had_changed_before_its_late_reading_came(bench, change):
    view, run = bench.view, take_a_run(bench)
    view.remove_histogram("heat")
    view.add_sensor("t", "mK") if change == "unit" else view.remove_sensor("t")
    bench.play(12)
    if change == "unit":
        with bench.source("sample", follow_timing=False) as sample:
            sample.send_reading("t", 4000, pulse=bench.pulse)
    later = view.start_run(at=bench.pulse + 6, seconds=0.1)
    bench.play(18)
    view.wait_for_run(later, PATIENCE)
    send_late(bench, 15, 614)
    doubts = wait_for(lambda: view.run(run).sensor_doubts, "the run's doubt")
    assert doubts == doubt(614, 617)
    assert view.run(later).sensor_doubts == []
    assert view.reduce("cold", TOF, run=run, where={"t": (3, 5)}).counts.sum() == 2
