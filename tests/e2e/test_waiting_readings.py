"""Readings that the source library cannot stamp at once."""

import signal
import time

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
