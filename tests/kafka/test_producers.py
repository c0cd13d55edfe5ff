"""Producers that are listed and count their messages, and what a run's record says of them."""

import signal

import halvard
import pytest
from harness import wait_for
from harness.cluster import UNRAISED
from harness.program import PROGRAM

from .beam import plan, said, start, time_of, wait_for_pulse
from .facility import ev44

BRIDGE = """
brokers = "{}"
disorder_ms = 100
idle_ms = 200
[topics]
detectors = ["events"]
runs = ["runs"]
"""
LISTED = """
[[producer]]
name = "efu1"
banks = ["bank1"]
[[producer]]
name = "efu2"
banks = ["bank2"]
"""


def write_file(cluster, kafka, producers=LISTED):
    file = cluster.directory / "bridge.toml"
    file.write_text(BRIDGE.format(kafka.brokers) + producers)
    return file


def send(kafka, pulses, *producers, shift=0):
    """Each has one event in each pulse, and no keys."""
    for pulse in pulses:
        for producer in producers:
            pixels = [1 if producer == 1 else 10001]
            message = ev44(f"efu{producer}", [time_of(pulse)], [0], [5_000_000], pixels, pulse + 1)
            kafka.send("events", message, (pulse + shift) % 3)
    kafka.flush()


def gaps(run):
    """The bridge does not play the monitor."""
    own = [gap for gap in run["gaps"] if gap["source"] != "monitor"]
    return [(gap["source"], gap["first_pulse"] - 1, gap["last_pulse"] - 1) for gap in own]


def counts(run):
    return [run["sources"][bank]["counts"] for bank in ("bank1", "bank2")]


@pytest.mark.parametrize("listed", [True, False])
def test_dropped_messages_are_a_gap_and_repeats_count_once(cluster, kafka, listed):
    plan(kafka, "run", 10, 100)
    send(kafka, range(40), 1, 2)
    send(kafka, range(40, 50), 2)
    send(kafka, range(20, 30), 1, 2, shift=1)
    send(kafka, range(50, 130), 1, 2)
    file = write_file(cluster, kafka, LISTED if listed else "")
    file.write_text("from_beginning = true" + file.read_text())
    bridge = start(cluster, file)
    run = cluster.audited_run(1)
    assert gaps(run) == [("bank1", 39 - 6, 50 + 6)]
    assert counts(run) == [90 - 24, 90]
    presumed = {one["source"] for one in run["presumed"]}
    assert presumed == (set() if listed else {"bank1", "bank2"})
    assert (len(said(bridge, "missing")), len(said(bridge, "repeated"))) == (1, 20)


def hold_up_a_run(cluster, kafka):
    file = write_file(cluster, kafka)
    bridge = start(cluster, file)
    plan(kafka, "run", 10, 60)
    send(kafka, range(30), 1, 2)
    send(kafka, range(30, 100), 2)
    wait_for_pulse(cluster, 70)
    wait_for(lambda: any("efu1" in one["cause"] for one in said(bridge, "waiting")), "its report")
    wait_for(lambda: cluster.api("runs")["runs"][0]["waiting_for"] == ["bank1"], "the run to wait")
    return file, bridge


def test_a_run_waits_for_a_silent_producer_whose_pulses_are_then_live(cluster, kafka):
    file, bridge = hold_up_a_run(cluster, kafka)
    bridge.stop(signal.SIGKILL)
    start(cluster, file)
    send(kafka, range(30, 100), 1)
    run = cluster.audited_run(1)
    assert (counts(run), gaps(run), run["presumed"], run["omissions"]) == ([50, 50], [], [], [])


@pytest.mark.parametrize("how", ["signal", "close"])
def test_an_operator_ends_the_wait_with_a_gap(cluster, kafka, how):
    _, bridge = hold_up_a_run(cluster, kafka)
    if how == "signal":
        bridge.process.send_signal(signal.SIGUSR1)
    else:
        cluster.run("source", "close", "small", "bank1")
    ((source, first, last),) = gaps(cluster.audited_run(1))
    assert (source, last) == ("bank1", 59) and 20 <= first <= 28 - 6
    wait_for(lambda: said(bridge, "given_up"), "the bridge to give it up")
    send(kafka, range(5900, 5990), 1, 2)
    wait_for_pulse(cluster, 150)
    plan(kafka, "next", 6000, 6050)
    send(kafka, range(5990, 6100), 1, 2)
    assert counts(cluster.audited_run(2)) == [50, 50]


def test_it_is_refused_until_the_level_is_raised(start_cluster, kafka):
    cluster = start_cluster(env=UNRAISED)
    file = write_file(cluster, kafka)
    refused = cluster.run("bridge", "small", file, check=False)
    assert (refused.returncode, "halvard level --raise" in refused.stderr) == (1, True)
    cluster.run("level", "--raise", "--yes")
    start(cluster, file)


def test_it_leaves_a_source_running_whose_cursor_it_refuses(cluster, kafka):
    """As that of an earlier release's bridge is, while it has a step."""
    with halvard.Source("small", "timing", cluster.client_file, program=PROGRAM) as timing:
        timing.close_through(5, cursor="not a bridge's")
        timing.flush()
        refused = cluster.run("bridge", "small", write_file(cluster, kafka), check=False)
        assert (refused.returncode, "saved by another program" in refused.stderr) == (1, True)
        timing.close_through(6)
        timing.flush()
