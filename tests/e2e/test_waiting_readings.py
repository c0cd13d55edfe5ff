"""Readings that the source library cannot stamp at once."""

import os
import signal
import time

import h5py
import pytest
from harness.program import PATIENCE, wait_for


def readings_in(cluster):
    """A partial frame may list a reading too, and its correction then lists it again."""
    return [one for frame in cluster.frames() if frame["complete"] for one in frame["readings"]]


def play_in_real_time(stepped, pulses):
    began = time.monotonic()
    for played in range(1, pulses + 1):
        time.sleep(max(0, began + played / 60 - time.monotonic()))
        stepped.play(1)


@pytest.mark.parametrize("end", ["killed", "closed"])
def test_a_reading_that_waits_for_silent_timing_outlasts_its_source(stepped, end):
    cluster = stepped.cluster
    outcomes = []
    sample = stepped.source("sample", on_outcome=outcomes.append)
    play_in_real_time(stepped, 30)
    time.sleep(1)
    sample.send_reading("temperature", 4)
    (outcome,) = wait_for(lambda: outcomes, "the reading's outcome")
    if end == "killed":
        sample._process.kill()
    else:
        cluster.run("source", "close", "x", "sample")
    with stepped.source("sample"):
        play_in_real_time(stepped, 30)
    stepped.shown()
    saved = [one["value"] for one in readings_in(cluster)]
    assert (outcome.fate, saved) == ("saved", [4])


def reading_in_a_pause(stepped, give):
    with stepped.source("sample", timeout=PATIENCE) as sample:
        play_in_real_time(stepped, 60)
        sample._process.send_signal(signal.SIGSTOP)
        try:
            given_in = stepped.pulse
            give(sample)
            play_in_real_time(stepped, 120)
        finally:
            sample._process.send_signal(signal.SIGCONT)
        play_in_real_time(stepped, 60)
    stepped.play(12)
    (reading,) = wait_for(lambda: readings_in(stepped.cluster), "the reading")
    return reading, given_in


def test_a_reading_that_is_given_to_a_paused_send_keeps_its_pulse(stepped):
    reading, given_in = reading_in_a_pause(stepped, lambda it: it.send_reading("temperature", 4))
    assert abs(reading["pulse"] - given_in) <= 1


def test_a_line_without_a_time_that_is_given_to_a_paused_send_is_marked(stepped):
    def give(sample):
        sample._send({"readings": [{"name": "temperature", "value": 4}]})

    reading, given_in = reading_in_a_pause(stepped, give)
    assert reading["placement"] == "estimated"
    assert given_in - 30 < reading["earliest_pulse"] <= given_in
    assert given_in + 119 <= reading["latest_pulse"] == reading["pulse"]


def test_a_run_that_ends_within_a_marked_readings_range_says_so(stepped, tmp_path):
    with stepped.source("sample", timeout=PATIENCE) as sample:
        sample.send_reading("temperature", 300, pulse=stepped.pulse)
        sample.flush(PATIENCE)
        stepped.play(6)
        stepped.shown()
        sample._process.send_signal(signal.SIGSTOP)
        try:
            os.waitpid(sample._process.pid, os.WUNTRACED)
            sample._send({"readings": [{"name": "temperature", "value": 4}]})
            run = stepped.instrument.start_run(seconds=0.2)
            play_in_real_time(stepped, 30)
        finally:
            sample._process.send_signal(signal.SIGCONT)
        record = stepped.instrument.wait_for_run(run, PATIENCE)

    def doubt(first, last):
        return [{"sensor": "temperature", "first_pulse": first, "last_pulse": last}]

    assert record.sensor_doubts == doubt(612, 623)
    assert record.sensors["temperature"].marked
    frames = {one["first_pulse"]: one for one in stepped.cluster.frames() if one["complete"]}
    assert (frames[618]["in_force"], frames[618]["readings"]) == ({"temperature": 300}, [])
    assert (frames[606]["sensor_doubts"], frames[618]["sensor_doubts"]) == ([], doubt(618, 623))
    stepped.cluster.run("export", "x", "--run", run, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        assert root["entry/DASlogs/temperature/doubted_pulses"][:].tolist() == [[612, 624]]


def test_a_finished_run_learns_of_a_reading_that_comes_late(stepped):
    with stepped.source("sample") as sample:
        sample.send_reading("temperature", 300, pulse=stepped.pulse)
    record = stepped.count(12)
    with stepped.source("sample") as sample:
        reading = {"name": "temperature", "value": 4, "pulse": record.first_pulse}
        sample._send({"readings": [reading], "late": True})
    stepped.play(12)
    stepped.shown()
    assert readings_in(stepped.cluster)[-1]["placement"] == "late"
    pulses = {"first_pulse": record.first_pulse, "last_pulse": record.last_pulse}
    now = stepped.instrument.wait_for_run(record.id, PATIENCE)
    assert now.sensor_doubts == [{"sensor": "temperature"} | pulses]
    assert (record.sensors["temperature"].marked, now.sensors["temperature"].marked) == (
        False,
        True,
    )
    stepped.cluster.run("recount", "x", "--run", record.id)
