"""While nobody watches a sensor it has no value, and frames, its run and its file say so."""

import json
import math
import subprocess
import time

import h5py
import numpy as np
import pytest
from halvard.source import Source
from harness.by_hand import ByHand
from harness.program import PATIENCE, wait_for


def connect(beam, **options):
    cluster = beam.cluster
    source = Source(
        "small", "sample", cluster.client_file, program=cluster.program, timeout=PATIENCE, **options
    )
    beam.callback(source.close)
    return source


def pulses_of(gaps, **whose):
    return [(one["first_pulse"], one["last_pulse"]) for one in gaps if whose.items() <= one.items()]


def export(beam, run, path):
    """The temperature's values with their pulses, and the pulses that nobody watched."""
    beam.small.wait_for_run(run, PATIENCE)
    beam.cluster.run("export", "small", "--run", run, "--output", path)
    with h5py.File(path) as root:
        log, source = root["entry/DASlogs/temperature"], root["entry/sources/sample"]
        values = [None if math.isnan(value) else value for value in log["value"]]
        unwatched = np.array(source.get("unwatched_pulses", [])).tolist()
        return list(zip(log["pulse_id"][:].tolist(), values, strict=True)), unwatched


def test_a_source_that_is_closed_by_an_order_leaves_no_value(cluster, tmp_path):
    with ByHand(cluster, "sample") as beam:
        beam.sources["sample"].send_reading("temperature", 300, pulse=600)
        beam.play(6)
        run = beam.small.start_run(seconds=0.6)
        beam.play(12)
        del beam.sources["sample"]
        beam.small.close_source("sample")
        frame = beam.play(12)
        assert (frame["in_force"], frame["readings"]) == ({"temperature": None}, [])
        assert "sample" in frame["absent"]

        again = beam.sources["sample"] = connect(beam, follow_timing=False)
        again.send_reading("temperature", 310, pulse=633)
        assert beam.play(24)["in_force"] == {"temperature": 310}
        record = beam.small.wait_for_run(run, PATIENCE)
        assert pulses_of(record.gaps, source="sample") == [(618, 629)]
        assert pulses_of(record.sensor_gaps) == [(618, 632)]
        told = export(beam, run, tmp_path / "run.nxs")
        assert told == ([(-1, 300), (618, None), (633, 310)], [[618, 630]])
        for source in beam.sources.values():
            source.sign_off()

    played = cluster.run("replay", tmp_path / "run.nxs", "--instrument", "small", "--run", "--fast")
    replayed = cluster.audited_run(int(played.stdout.split()[1]))
    first = replayed["first_pulse"]
    assert pulses_of(replayed["gaps"], source="sample") == [(first + 12, first + 23)]
    assert pulses_of(replayed["sensor_gaps"], sensor="temperature") == [(first + 12, first + 26)]


def test_a_value_that_a_sign_off_leaves_stays_in_force_with_its_age(cluster):
    with ByHand(cluster) as beam:
        beam.play(6)
        with connect(beam, follow_timing=False) as sample:
            sample.send_reading("temperature", 300, pulse=606)
        read_ns = beam.play(6)["time_ns"]
        run = beam.small.start_run(seconds=0.1)
        time.sleep(0.2)
        frame = beam.play(12)
        assert frame["in_force"] == {"temperature": 300}
        age_s = pytest.approx((frame["time_ns"] - read_ns) / 1e9, abs=0.15)
        assert frame["in_force_from"] == {"temperature": {"pulse": 606, "age_s": age_s}}
        beam.small.close_source("sample")
        assert beam.play(6)["in_force"] == {"temperature": 300}
        record = beam.small.wait_for_run(run, PATIENCE)
        assert (pulses_of(record.gaps, source="sample"), record.sensor_gaps) == ([], [])


@pytest.mark.parametrize("next_life", ["skips", "reads once", "only signs off", "resumes"])
def test_a_crash_is_a_gap_unless_the_next_life_resumes(cluster, next_life):
    cursor = "0" if next_life == "resumes" else None
    with ByHand(cluster, "sample") as beam:
        beam.sources["sample"].send_reading("temperature", 300, pulse=600, cursor=cursor)
        beam.play(6)
        run = beam.small.start_run(seconds=0.4)
        beam.sources.pop("sample").close()
        beam.pulse = 624
        beam.declare(606, 624)
        beam.count(606, 624)
        with connect(beam, follow_timing=False) as again:
            if next_life != "only signs off":
                again.send_reading("field", 2, pulse=620, cursor=cursor)
            if next_life in ("skips", "resumes"):
                again.close_through(623)
        in_force = beam.play(12)["in_force"]
        gaps = pulses_of(beam.small.wait_for_run(run, PATIENCE).gaps, source="sample")
    assert (in_force, gaps) == {
        "resumes": ({"temperature": 300, "field": 2}, []),
        "only signs off": ({"temperature": None}, [(606, 629)]),
    }.get(next_life, ({"temperature": None, "field": 2}, [(606, 619)]))


@pytest.mark.parametrize("spool", [False, True])
def test_a_crash_ends_values_though_timing_stands(cluster, tmp_path, spool):
    with ByHand(cluster) as beam:
        beam.play(6)
        beam.timing.sign_off()
        command = [cluster.program, "send", "small", "sample", "--cluster", cluster.client_file]
        command += ["--spool", tmp_path / "spool"] if spool else []
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as first:
            readings = [{"name": name, "value": 1} for name in ("temperature", "field")]
            first.stdin.write(json.dumps({"readings": readings}).encode() + b"\n")
            first.stdin.flush()
            assert any(b'"saved"' in line for line in first.stdout)
            first.kill()
        with connect(beam, **({"spool": tmp_path / "spool"} if spool else {})) as second:
            second.send_reading("field", 2)
    with ByHand(cluster) as beam:
        beam.pulse = 606
        assert beam.play(12)["in_force"] == {"temperature": None, "field": 2}


def test_a_restart_of_timing_does_not_make_a_dead_programs_value_good(cluster):
    with ByHand(cluster, "sample") as beam:
        beam.sources["sample"].send_reading("temperature", 300, pulse=600)
        beam.play(6)
        beam.sources.pop("sample").close()
        beam.small.restart_timing()
    with ByHand(cluster) as beam:
        frame = beam.play(12)
        assert frame["in_force"] == {"temperature": None}
        assert "sample" in frame["absent"]


def test_a_reading_goes_stale_at_its_sensors_age(cluster, tmp_path):
    with ByHand(cluster, "sample") as beam:
        beam.small.add_sensor("temperature", "K", stale_after_s=0.25)
        run = beam.small.start_run(at=600, seconds=0.8)
        for name, pulse in (("temperature", 601), ("field", 601), ("temperature", 640)):
            beam.sources["sample"].send_reading(name, pulse, pulse=pulse)
        beam.sources["sample"].close_through(653)
        for pulse in range(600, 654):
            beam.timing.send_pulse(pulse, 10**18 + pulse * 20_000_000, charge_uah=1)
        beam.count(600, 654)
        in_force = beam.frame(first_pulse=618, complete=True)["in_force"]
        assert in_force == {"temperature": None, "field": 601}
        assert pulses_of(beam.small.wait_for_run(run, PATIENCE).sensor_gaps) == [(614, 639)]
        assert export(beam, run, tmp_path / "run.nxs") == (
            [(601, 601), (614, None), (640, 640)],
            [],
        )
        beam.pulse = 654
        beam.play(6)
        said = "no fresh, valid reading: temperature"
        wait_for(lambda: said in cluster.run("status", check=False).stdout, "the status to tell")


def test_a_file_has_each_gap_though_the_record_joins_them(cluster, tmp_path):
    with ByHand(cluster, "sample") as beam:
        run = beam.small.start_run(at=600, seconds=2)
        starts = range(600, 720, 4)
        for pulse in starts:
            beam.sources["sample"].send_reading("temperature", pulse, pulse=pulse)
            beam.sources["sample"].declare_loss(pulse + 2, pulse + 2)
        beam.play(126)
        listed = pulses_of(beam.small.wait_for_run(run, PATIENCE).sensor_gaps)
        assert len(listed) == 16
        assert all(any(first <= at + 2 < last for first, last in listed) for at in starts)
        values, unwatched = export(beam, run, tmp_path / "run.nxs")
        assert values == [row for at in starts for row in ((at, at), (at + 2, None))]
        assert unwatched == [[at + 2, at + 3] for at in starts]
