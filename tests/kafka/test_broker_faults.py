"""Brokers that hide, forget or refuse messages."""

import contextlib
import time

import pytest
from harness import wait_for

from .beam import TOPICS, Beam, bridge_file, plan, said, start, time_of, wait_for_pulse
from .facility import Kafka, ev44, read_da00

UNKNOWN_TOPIC = 3


def test_frames_go_on_as_partial_without_a_held_partition_which_then_loses_nothing(cluster, kafka):
    bridge = start(cluster, bridge_file(cluster, kafka))
    beam, held, send = Beam(kafka), [], kafka.send
    plan(kafka, "run", 0, 400)
    beam.play(100)
    wait_for_pulse(cluster, 20)
    kafka.send = lambda *message: held.append(message) if message[2:] == (2,) else send(*message)
    beam.play(540)
    wait_for_pulse(cluster, 500)
    assert not cluster.frames()[-1]["complete"]
    # Neither does a new bridge take the partition for idle.
    assert bridge.stop() == 0
    bridge = start(cluster, bridge_file(cluster, kafka))

    for message in held:
        send(*message)
    kafka.flush()
    beam.check(cluster, 1, 0, 400)
    assert not said(bridge, "late")


def test_a_dead_follower_keeps_silence_from_being_taken_for_the_end(cluster):
    with contextlib.closing(Kafka(TOPICS, copies=3)) as kafka:
        for topic, partitions in TOPICS.items():
            for partition in range(partitions):
                kafka.set_leader(topic, partition, 1)
        bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100"))
        beam = Beam(kafka)
        plan(kafka, "run", 0, 100)
        beam.play(50)
        wait_for_pulse(cluster, 30)
        kafka.set_brokers("down", [3])
        wait_for(lambda: said(bridge, "waiting"), "the bridge to notice")
        time.sleep(11)
        kafka.set_brokers("up", [3])
        beam.play(70)
        beam.check(cluster, 1, 0, 100)


@pytest.mark.parametrize("refilled", [30, 200], ids=["shorter", "longer"])
def test_a_recreated_topic_is_read_from_its_beginning_and_reported(cluster, kafka, refilled):
    # The mocks cannot delete a topic, so other brokers take the place of the first.
    with contextlib.closing(Kafka(TOPICS | {"events": 4})) as successor:
        successor.set_brokers("down")
        kafka.brokers += f",{successor.brokers}"
        bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 3000"))
        beam = Beam(kafka)
        plan(kafka, "run", 0, 80)
        beam.play(66)
        wait_for_pulse(cluster, 53)
        wait_for(lambda: cluster.api("frames", last=1)["frames"][0]["provisional"], "it to rest")
        with cluster.paused({"pid": bridge.pid}):
            kafka.set_brokers("down")
            successor.set_brokers("up")
            beam.kafka = successor
            beam.play(refilled)
            # It has a partition more, too.
            beam.pulses[70] = [*beam.pulses[70], 7]
            successor.send("events", ev44("efu", [time_of(70)], [0], [1], [7]), 3)
            successor.flush()
        assert "Kafka lost messages" in str(beam.check(cluster, 1, 0, 80)["omissions"])
        lost = {(line["topic"], line["partition"]) for line in said(bridge, "lost")}
        # Only its id tells that a topic is another, if nothing was read of it.
        unread = {("motion", 0)} if kafka.has_version(2, 3) else set()
        assert (
            lost
            == {("events", 0), ("events", 1), ("events", 2), ("monitors", 0), ("runs", 0)} | unread
        )


def test_pulses_that_kafka_deleted_unread_are_not_live(cluster, kafka):
    more = '[publish]\ntopic = "results"\nhistograms = ["monitor", "image"]'
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", True, more)
    bridge, beam = start(cluster, file), Beam(kafka, timing=True)
    plan(kafka, "run", 0, 100)
    beam.play(30)
    wait_for_pulse(cluster, 11)
    assert bridge.stop() == 0
    beam.play(30)
    for _ in range(12):
        kafka.send("monitors", bytes(600_000))
        kafka.flush()
    bridge = start(cluster, file, "--skip-lost")
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")
    beam.play(60)
    run = cluster.audited_run(1)
    (gap,) = run["gaps"]
    # Pulse 61 is the first that is left, and deleted ones may have been up to disorder_ms later.
    assert (gap["source"], gap["last_pulse"]) == ("monitor", 67)
    assert run["sources"]["bank1"]["charge_uah"] == 25
    live = [beam.pulses[p] for p in range(100) if not gap["first_pulse"] <= p + 1 <= 67]
    assert run["sources"]["monitor"]["charge_uah"] == len(live) / 4
    assert run["sources"]["monitor"]["counts"] == 4 * sum(len(pixels) > 0 for pixels in live)

    def published():
        frames = map(read_da00, kafka.read("results"))
        found = {(name, int(rest["first_pulse"][0])): rest for name, _, rest in frames}
        return ("small/image/bank2", 48) in found and found

    found = wait_for(published, "a window that the monitor lacks")
    assert found["small/monitor", 48]["proton_charge"][0] == 0
    assert found["small/image/bank2", 48]["proton_charge"][0] == 1.5


def test_a_topic_that_is_unknown_for_a_while_costs_only_time(cluster, kafka):
    bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000"))
    beam = Beam(kafka)
    plan(kafka, "run", 0, 80)
    beam.play(40)
    kafka.set_topic_error("events", UNKNOWN_TOPIC)
    wait_for(lambda: "Unknown topic" in bridge.errors(), "the bridge to notice")
    kafka.set_topic_error("events", 0)
    beam.play(60)
    beam.check(cluster, 1, 0, 80)

    before = bridge.errors().count("Waiting for Kafka")
    kafka.set_topic_error("events", UNKNOWN_TOPIC)
    wait_for(lambda: bridge.errors().count("Waiting for Kafka") > before, "the bridge to notice")
    assert bridge.stop() == 0
    refused = cluster.run("bridge", "small", bridge_file(cluster, kafka), check=False)
    assert (refused.returncode, "'events' cannot be read" in refused.stderr) == (1, True)


def test_a_frame_too_large_for_kafka_costs_only_itself(cluster, kafka):
    more = '[publish]\ntopic = "results"\nhistograms = ["d_spacing", "monitor"]\n'
    more += "[librdkafka]\nmessage.max.bytes = 50000"
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", more=more)
    bridge = start(cluster, file)
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")
    beam = Beam(kafka)
    plan(kafka, "run", 0, 80)
    beam.play(40)
    wait_for(lambda: "too large" in bridge.errors(), "Kafka to refuse a frame")
    beam.play(60)
    beam.check(cluster, 1, 0, 80)
    wait_for(lambda: len(kafka.read("results")) >= 13, "the monitor's frames")
