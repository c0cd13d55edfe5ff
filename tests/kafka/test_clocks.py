"""A beam in real time, whose pulses' clock is not UTC."""

import time

import pytest
from harness import wait_for

from .beam import said, start
from .facility import ev44, f144, pl72, run_stop
from .stored import store

PERIOD_NS = 16_666_667
SECOND_NS = 10**9


def start_bridge(start_cluster, kafka, described):
    cluster = start_cluster(edit={"pulse_hz = 60": f"pulse_hz = 60\n{described}"})
    file = cluster.directory / "bridge.toml"
    topics = '[topics]\ndetectors = ["monitors"]\nreadings = ["motion"]\nruns = ["runs"]'
    file.write_text(f'brokers = "{kafka.brokers}"\n{topics}')
    return cluster, start(cluster, file)


def play(kafka, lead_s):
    """A run has the pulses 61 to 180, and a reading is taken in pulse 121. Both go by UTC.

    Kafka's timestamp of each pulse is that pulse's own time, as at ISIS.
    """
    kafka.set_leader("monitors", 0, 1)
    first_ns = time.time_ns()
    kafka.send("runs", pl72("run", first_ns + 60 * PERIOD_NS - PERIOD_NS // 2))
    kafka.send("runs", run_stop("run", first_ns + 180 * PERIOD_NS - PERIOD_NS // 2))
    for pulse in range(280 + 60 * max(-lead_s, 0)):
        true_ns = first_ns + pulse * PERIOD_NS
        time.sleep(max(true_ns + PERIOD_NS - time.time_ns(), 0) / SECOND_NS)
        if pulse == 120:
            kafka.send("motion", f144("temperature", true_ns + PERIOD_NS // 2, 4.2))
        time_ns = true_ns + lead_s * SECOND_NS
        store(kafka, "monitors", [ev44("efu", [time_ns], [0], [5], [1])], created_ns=time_ns)


def the_reading(cluster):
    (reading,) = wait_for(
        lambda: [one for frame in cluster.frames() for one in frame["readings"]], "the reading"
    )
    return reading


@pytest.mark.parametrize("lead_s", [37, -3])
def test_a_declared_lead_puts_a_run_and_a_reading_at_their_pulses(start_cluster, kafka, lead_s):
    cluster, bridge = start_bridge(start_cluster, kafka, f"pulse_clock_lead_s = {lead_s}")
    play(kafka, lead_s)
    run, reading = cluster.audited_run(1), the_reading(cluster)
    assert (run["first_pulse"], run["last_pulse"], run["omissions"]) == (61, 180, [])
    assert (reading["placement"], reading["latest_pulse"]) == ("estimated", 121)
    assert not said(bridge, "clock")


def test_a_slow_clock_that_is_not_declared_is_within_a_readings_range(start_cluster, kafka):
    cluster, _ = start_bridge(start_cluster, kafka, "")
    play(kafka, -3)
    reading = the_reading(cluster)
    assert reading["placement"] == "estimated"
    assert (reading["earliest_pulse"] or 0) <= 121 < reading["latest_pulse"] == 301


def test_a_fast_clock_that_is_not_declared_marks_the_reading_and_the_run(start_cluster, kafka):
    cluster, bridge = start_bridge(start_cluster, kafka, "")
    play(kafka, 2)
    assert "pulse_clock_lead_s" in str(cluster.audited_run(1)["omissions"])
    assert the_reading(cluster)["placement"] == "unplaced"
    assert "correct pulse_clock_lead_s" in said(bridge, "clock")[0]["cause"]
