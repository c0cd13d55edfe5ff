"""Sensors that send through the library, while the bridge plays timing."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import halvard
import pytest
from harness import PROGRAM, wait_for

from .beam import start, time_of
from .facility import ev44

PERIOD_NS = 10**9 // 60


def detectors_file(cluster, kafka, disorder_ms):
    file = cluster.directory / "bridge.toml"
    settings = f'brokers = "{kafka.brokers}"\ndisorder_ms = {disorder_ms}\nfrom_beginning = true\n'
    file.write_text(settings + '[topics]\ndetectors = ["events"]\n')
    return file


def send_pulse(kafka, time_ns):
    for partition in range(3):
        kafka.send("events", ev44("efu", [time_ns], [0], [5], [1]), partition)


def seconds_off(cluster, kafka, lead_ns, *steps):
    frame, before_ns, after_ns = frame_of_a_reading(cluster, kafka, lead_ns, *steps)
    time_ns = frame["time_ns"] - lead_ns
    return max(before_ns - time_ns, time_ns - after_ns) / 1e9


def frame_of_a_reading(
    cluster, kafka, lead_ns, before=lambda: time.sleep(9), after=None, linger_ns=0
):
    """Gives a reading between two steps, while the beam is on. Also returns when that was."""
    done = threading.Event()

    def play():
        due_ns = time.time_ns()
        while not done.wait(max(0, due_ns + linger_ns - time.time_ns()) / 1e9):
            send_pulse(kafka, due_ns + lead_ns)
            due_ns += PERIOD_NS

    def frames():
        return [frame for frame in cluster.frames() for _ in frame["readings"]]

    with (
        halvard.Source("small", "sample", cluster.client_file, program=PROGRAM) as sample,
        ThreadPoolExecutor() as pool,
    ):
        beam = pool.submit(play)
        try:
            before()
            before_ns = time.time_ns()
            sample.send_reading("temperature", 4)
            after_ns = time.time_ns()
            if after:
                after()
            (frame,) = wait_for(frames, "the reading")
        finally:
            done.set()
        beam.result()
    return frame, before_ns, after_ns


@pytest.mark.parametrize(("disorder_ms", "lead_ns"), [(4000, 0), (500, 4 * 10**9)])
def test_a_sensor_beside_the_bridge_keeps_its_pulses(cluster, kafka, disorder_ms, lead_ns):
    start(cluster, detectors_file(cluster, kafka, disorder_ms))
    # The bridge holds each pulse for at least 4 s.
    assert seconds_off(cluster, kafka, lead_ns) < 2


def test_a_sensor_keeps_its_pulses_while_the_bridge_is_cleanly_stopped(cluster, kafka):
    file = detectors_file(cluster, kafka, 500)
    bridge = start(cluster, file)

    def stop():
        wait_for(lambda: any(frame["time_ns"] for frame in cluster.frames()), "a frame")
        assert bridge.stop() == 0
        time.sleep(4)

    assert seconds_off(cluster, kafka, 0, stop, lambda: start(cluster, file)) < 2


def test_a_run_can_be_stopped_while_the_bridge_is_cleanly_stopped(cluster, kafka):
    bridge = start(cluster, detectors_file(cluster, kafka, 100))
    run = cluster.api("commands", {"command": "start_run", "at": 1})["run"]
    for pulse in range(100):
        send_pulse(kafka, time_of(pulse))
    wait_for(lambda: any(frame["time_ns"] for frame in cluster.frames()), "a frame")
    assert bridge.stop() == 0
    cluster.run("run", "stop", "small", "--no-wait")
    for source in ("timing", "bank1", "bank2"):
        cluster.run("source", "close", "small", source)
    assert cluster.audited_run(run)["audit"] == "equal"


@pytest.mark.parametrize("shares_clock", [False, True])
def test_a_sensor_keeps_its_pulses_though_producers_linger(start_cluster, kafka, shares_clock):
    shared = {"pulse_hz = 60": 'pulse_hz = 60\nshares_timing_clock = ["sample"]'}
    cluster = start_cluster(edit=shared if shares_clock else {})
    start(cluster, detectors_file(cluster, kafka, 500))
    frame, *given_ns = frame_of_a_reading(cluster, kafka, 0, linger_ns=4 * 10**9)
    first, last = (frame["first_pulse"] + (ns - frame["time_ns"]) // PERIOD_NS for ns in given_ns)
    (reading,) = frame["readings"]
    assert first <= reading["pulse"] <= last
    assert reading.get("placement") == (None if shares_clock else "estimated")
    if not shares_clock:
        assert 230 < reading["latest_pulse"] - reading["earliest_pulse"] < 600
        doubted = range(reading["earliest_pulse"], reading["pulse"])
        for one in cluster.frames():
            if one["complete"] and one["last_pulse"] in doubted:
                assert [doubt["sensor"] for doubt in one["sensor_doubts"]] == ["temperature"]
