"""What changes under a bridge, or between one and the next."""

import re
import signal
import time

import h5py
import halvard
import numpy as np
import pytest
from halvard import Source
from harness import wait_for
from harness.program import PATIENCE

from .beam import IDS, Beam, bridge_file, plan, said, start, time_of, wait_for_pulse
from .facility import ev44, f144, un00

PATIENT = "disorder_ms = 100\nidle_ms = 600000"
FIELD = '[[instrument.sensor]]\nname = "field"\nunit = "T"\n'


def expire(kafka, topic, partition=0, megabytes=7):
    for _ in range(megabytes):
        kafka.send(topic, bytes(900_000), partition)
        kafka.flush()


def readings(cluster):
    frames = [frame for frame in cluster.all_frames() if frame["complete"]]
    return {(one["name"], one["value"]) for frame in frames for one in frame["readings"]}


def test_readings_of_sensors_that_are_not_in_force_cost_only_themselves(cluster, kafka):
    text = cluster.config.read_text()
    assert FIELD in text
    file = bridge_file(cluster, kafka, PATIENT)
    bridge, beam = start(cluster, file), Beam(kafka)
    plan(kafka, "run", 0, 200)

    def play(*sensors):
        pulse = len(beam.pulses) + 5
        for sensor in ("temperature", *sensors):
            kafka.send("motion", f144(sensor, time_of(pulse), pulse))
        kafka.flush()
        beam.play(40)
        wait_for_pulse(cluster, pulse + 15)
        return {("temperature", pulse)}

    expected = play("field") | {("field", 5)}
    cluster.config.write_text(text.replace(FIELD, ""))
    cluster.run("reload", "--at", len(beam.pulses) + 1)
    expected |= play() | play("t_julabo")
    (refused,) = wait_for(lambda: said(bridge, "unknown_source"), "the report")
    assert (refused["topic"], refused["offset"]) == ("motion", 4)

    # A killed bridge is followed by one with the same file, and then by one with a corrected file.
    bridge.stop(signal.SIGKILL)
    bridge = start(cluster, file)
    expected |= play()
    bridge.stop(signal.SIGKILL)
    file.write_text(file.read_text().replace('t_julabo = "field"', ""))
    cluster.config.write_text(text.replace(FIELD, '[[instrument.sensor]]\nname = "new"\n'))
    cluster.run("reload", "--at", 100_000)
    bridge = start(cluster, file)
    expected |= play("new") | play()
    run = beam.check(cluster, 1, 0, 200)
    assert "'new' came while that was no sensor" in str(run["omissions"])
    wait_for(lambda: readings(cluster) == expected, "the other readings")


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_another_programs_readings_do_not_stay_in_force(cluster, kafka, ending):
    file = bridge_file(cluster, kafka, PATIENT)
    bridge, beam = start(cluster, file), Beam(kafka)

    def play():
        before = len(beam.pulses)
        beam.play(60)

        def later():
            return [
                one
                for one in cluster.frames()
                if one["complete"] and one["last_pulse"] >= before + 30
            ]

        newest = wait_for(later, "a complete frame")[-1]
        return {name: value for name, value in newest["in_force"].items() if value is not None}

    kafka.send("motion", f144("temperature", time_of(0), 4))
    assert play() == {"temperature": 4}
    bridge.stop(ending)
    bridge = start(cluster, file)
    play()
    assert sum(len(one["readings"]) for one in cluster.all_frames() if one["complete"]) == 1

    bridge.stop(ending)
    with Source("small", "sample", cluster.client_file, program=cluster.program) as other:
        other.send_reading("temperature", 300, pulse=len(beam.pulses) + 5)
        other.send_reading("field", 1, pulse=len(beam.pulses) + 5)
    start(cluster, file)
    assert play() == {"temperature": 4}
    assert ("temperature", 300) in readings(cluster)


@pytest.mark.parametrize("topic", ["motion", "monitors"])
def test_after_a_kill_only_what_kafka_lost_is_left_out(cluster, kafka, topic):
    file = bridge_file(cluster, kafka, PATIENT, timing=True)
    bridge, beam = start(cluster, file), Beam(kafka, timing=True)
    plan(kafka, "run", 0, 100)
    kafka.send("motion", f144("temperature", time_of(39), 80))
    beam.play(42)
    wait_for_pulse(cluster, 29)
    bridge.stop(signal.SIGKILL)
    expire(kafka, topic)
    beam.play(80)
    start(cluster, file, "--skip-lost")
    run = cluster.audited_run(1)
    assert run["exposure"]["charge_uah"] == 25
    assert ("monitor" in {gap["source"] for gap in run["gaps"]}) == (topic == "monitors")
    if topic == "motion":
        assert not beam.check(cluster, 1, 0, 100)["gaps"]
    gaps = [gap for gap in run["gaps"] if gap["source"] == "bank1"]
    lost = {p - 1 for gap in gaps for p in range(gap["first_pulse"], gap["last_pulse"] + 1)}
    live = np.concatenate([beam.pulses[p] for p in range(100) if p not in lost])
    assert run["sources"]["bank1"]["counts"] == np.count_nonzero(live < 10_000)


def test_a_quiet_bridge_needs_none_of_the_messages_that_it_has_saved(cluster, kafka):
    file = bridge_file(cluster, kafka, "give_up_ms = 200")
    bridge = start(cluster, file)
    kafka.send("events", ev44("efu", [time_of(0)], [0], [1] * 112_000, [1] * 112_000))
    kafka.flush()
    wait_for(lambda: said(bridge, "summary"), "the bridge to rest")
    bridge.stop(signal.SIGKILL)
    expire(kafka, "events", megabytes=5)
    first = kafka.kcat("-C", "-t", "events", "-p", 0, "-o", "beginning", "-c", 1, "-f", "%o")
    assert first == b"1"
    start(cluster, file)


def test_a_bridge_that_starts_in_an_outage_takes_over_and_waits_for_the_runs(cluster, kafka):
    file = bridge_file(cluster, kafka, PATIENT)
    first, beam = start(cluster, file), Beam(kafka)
    kafka.set_brokers("down")
    wait_for(lambda: "Waiting for Kafka" in first.errors(), "the first to notice")
    second = cluster.spawn("bridge", "small", file)
    assert (first.wait(check=False), "another source" in first.errors()) == (1, True)
    wait_for(lambda: "Waiting for Kafka" in second.errors(), "the second to notice")
    kafka.set_brokers("up")
    wait_for(lambda: said(second, "ready"), "the second to be ready")
    beam.play(100)
    # The producer of runs takes longer to reconnect.
    time.sleep(1)
    plan(kafka, "run", 10, 80)
    beam.check(cluster, 1, 10, 80)


def test_the_step_before_a_restart_of_timing_is_not_counted_again(cluster, kafka):
    file = bridge_file(cluster, kafka, PATIENT, timing=True)
    bridge, beam = start(cluster, file), Beam(kafka, timing=True)
    runs = [cluster.api("commands", {"command": "start_run", "at": 1})["run"]]
    # A bridge that is left alone for a second lets go of its last step, so it may take some tries.
    while not re.search("step of [1-9]", bridge.errors()):
        assert len(runs) < 20, "no bridge was killed with a step of pulses"
        beam.play(30)
        wait_for_pulse(cluster, len(beam.pulses) - 18)
        bridge.stop(signal.SIGKILL)
        cluster.run("timing", "restart", "small")
        runs.append(cluster.api("commands", {"command": "start_run", "at": 1})["run"])
        bridge = start(cluster, file)
    end = len(beam.pulses) + 10
    cluster.api("commands", {"command": "stop_run", "at": end + 1})
    beam.play(40)
    assert sum(cluster.audited_run(run)["exposure"]["charge_uah"] for run in runs) <= end / 4
    counted = sum(cluster.bins("image", f"run:{run}")[0] for run in runs)
    assert np.all(counted <= np.bincount(np.concatenate(beam.pulses[:end]), minlength=20_000)[IDS])
    assert counted.sum() > 0


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_bridge_that_is_far_ahead_goes_on_after_a_restart_of_timing(cluster, kafka, ending):
    with Source("small", "timing", cluster.client_file, program=cluster.program) as timing:
        timing.send_pulse(5000)
    file = bridge_file(cluster, kafka, PATIENT, timing=True)
    bridge, beam = start(cluster, file), Beam(kafka, timing=True)
    kafka.send("motion", f144("temperature", time_of(10), 4))
    beam.play(30)
    wait_for_pulse(cluster, 5012)
    bridge.stop(ending)
    cluster.run("timing", "restart", "small")
    start(cluster, file)
    plan(kafka, "run", 40, 80)
    beam.play(70)
    beam.check(cluster, 1, 40, 80)


def test_a_step_from_before_a_restart_of_timing_leaves_no_other_readings_in_force(cluster, kafka):
    def other(name):
        return Source("small", name, cluster.client_file, program=cluster.program)

    def newest():
        return max(cluster.frames(), key=lambda one: (one["era"], one["last_pulse"]))

    def play():
        beam.play(60)
        least = 5000 + len(beam.pulses) - 24

        def later():
            return [
                one for one in cluster.frames() if one["complete"] and one["first_pulse"] > least
            ]

        return wait_for(later, "a complete frame")[-1]["in_force"]["temperature"]

    with other("timing") as timing:
        timing.send_pulse(5000)
    file = bridge_file(cluster, kafka, PATIENT, timing=True)
    bridge, beam = start(cluster, file), Beam(kafka, timing=True)
    kafka.send("motion", f144("temperature", time_of(0), 4))
    assert play() == 4
    # A bridge that is left alone for a second lets go of its last step, so it may take some tries.
    while "after the last bridge's step" not in bridge.errors():
        assert len(beam.pulses) < 2400, "no bridge was killed with a step"
        assert play() == 4
        bridge.stop(signal.SIGKILL)
        cluster.run("timing", "restart", "small")
        with other("timing") as timing, other("sample") as sample:
            sample.send_reading("temperature", 300, pulse=15)
            sample.flush()
            for pulse in range(1, 40):
                timing.send_pulse(pulse)
        wait_for(lambda: newest()["in_force"].get("temperature") == 300, "the other reading")
        bridge = start(cluster, file)
        assert play() == 4


def test_a_reading_that_is_given_again_is_exported_after_the_one_that_it_replaces(cluster, kafka):
    file = bridge_file(cluster, kafka, PATIENT, timing=True)
    bridge, beam = start(cluster, file), Beam(kafka, timing=True)
    kafka.send("motion", f144("temperature", time_of(0), 4))
    beam.play(60)
    wait_for_pulse(cluster, 42)
    bridge.stop(signal.SIGINT)
    run = cluster.api("commands", {"command": "start_run", "at": 61})["run"]
    with Source("small", "sample", cluster.client_file, program=cluster.program) as other:
        other.send_reading("temperature", 300, pulse=65, time_ns=time_of(30))
    cluster.api("commands", {"command": "stop_run", "at": 100})
    start(cluster, file)
    beam.play(90)
    cluster.audited_run(run)
    output = cluster.directory / "run.nxs"
    cluster.run("export", "small", "--run", run, "--output", output)
    with h5py.File(output) as root:
        log = root["entry/DASlogs/temperature"]
        assert log["value"][-2:].tolist() == [300, 4]
        assert np.all(np.diff(log["time"]) > 0)


def test_a_bridge_that_lost_its_sensors_to_another_program_gives_their_readings_again(
    cluster, kafka
):
    def play():
        beam.play(60)
        least = len(beam.pulses) - 24

        def later():
            frames = cluster.frames()
            return [one for one in frames if one["complete"] and one["first_pulse"] > least]

        return wait_for(later, "a complete frame")[-1]["in_force"]["temperature"]

    file = bridge_file(cluster, kafka, PATIENT, timing=True)
    bridge, beam = start(cluster, file), Beam(kafka, timing=True)
    kafka.send("motion", f144("temperature", time_of(0), 4))
    assert play() == 4
    bridge.stop(signal.SIGINT)
    # Its pulses go on beyond the other program's, as they may before it finds that it is ousted.
    without = cluster.directory / "without.toml"
    without.write_text(re.sub(r"(?m)^readings = .*$", "", file.read_text()))
    bridge = start(cluster, without)
    with Source("small", "sample", cluster.client_file, False, program=cluster.program) as other:
        other.send_reading("temperature", 77, pulse=other.standing.closed)
    assert play() == 77
    bridge.stop(signal.SIGINT)
    start(cluster, file)
    assert play() == 4


@pytest.mark.parametrize("is_running", [False, True])
def test_readings_are_converted_to_the_unit_that_is_in_force(cluster, kafka, is_running):
    def play(value):
        pulse = len(beam.pulses) + 5
        kafka.send("motion", f144("temperature", time_of(pulse), value))
        kafka.flush()
        beam.play(60)

        def later():
            frames = cluster.frames()
            return [one for one in frames if one["complete"] and one["first_pulse"] > pulse + 12]

        return wait_for(later, "a complete frame")[-1]["in_force"]["temperature"]

    file = bridge_file(cluster, kafka, PATIENT, timing=True)
    beam = Beam(kafka, timing=True)
    kafka.send("motion", un00("temperature", time_of(0), "mK"))
    if is_running:
        start(cluster, file)
        assert play(500.0) == 0.5
    instrument = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    at = len(beam.pulses) + 1 if is_running else None
    instrument.set_description({"sensor/temperature": {"unit": "mK"}}, at=at)
    if not is_running:
        start(cluster, file)
    beam.play(60)
    assert [play(300.0), play(250.0)] == [300, 250]


def test_a_start_that_is_interrupted_costs_no_sensor_its_value(cluster, kafka):
    file = bridge_file(cluster, kafka, PATIENT, timing=True)
    bridge, beam = start(cluster, file), Beam(kafka, timing=True)
    kafka.send("motion", f144("temperature", time_of(0), 77))
    beam.play(60)
    wait_for(lambda: readings(cluster), "the reading")
    assert bridge.stop() == 0
    kafka.set_brokers("down")
    bridge = cluster.spawn("bridge", "small", file)
    wait_for(lambda: "Waiting for Kafka" in bridge.errors(), "the bridge to join and wait")
    bridge.stop(signal.SIGKILL)
    kafka.set_brokers("up")
    # With a backlog, its first batch of sensors closes many pulses at once.
    beam.play(120)
    start(cluster, file)

    def complete():
        return [one for one in cluster.frames() if one["complete"]]

    wait_for(lambda: complete()[-1]["first_pulse"] > 120, "later frames")
    assert [gap for one in complete() for gap in one["sensor_gaps"]] == []
    assert complete()[-1]["in_force"]["temperature"] == 77


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_messages_that_are_sent_again_across_a_stall_and_a_restart_count_once(cluster, kafka, how):
    file = bridge_file(cluster, kafka, "disorder_ms = 100")
    bridge, sent = start(cluster, file), []

    def send(pulses, partition):
        for pulse in pulses:
            message = ev44("efu", [time_of(pulse)], [0], [5_000_000], [1 + partition], pulse + 2)
            kafka.send("events", message, partition)
        kafka.flush()

    def play(partitions):
        sent.append(len(sent))
        kafka.send("monitors", ev44("cbm1", [time_of(sent[-1])], [0], [2_000_000], []))
        for partition in partitions:
            send(sent[-1:], partition)

    plan(kafka, "run", 0, 40)
    send(range(5), 1)
    wait_for(
        lambda: play((0, 2)) or any(frame["last_pulse"] > 60 for frame in cluster.frames()),
        "partial frames beyond the run",
    )
    bridge.stop(how)
    send(range(10, 40), 0)
    send(range(5, len(sent)), 1)
    bridge = start(cluster, file)
    run = cluster.audited_run(1)
    assert cluster.bins("image", "run:1")[0][:3].tolist() == [40, 40, 40]
    assert (len(said(bridge, "repeated")), run["omissions"]) == (30, [])
