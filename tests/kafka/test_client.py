"""What the bridge makes of brokers that move, dawdle, or hold less than was written to them."""

import contextlib

import pytest
from harness import wait_for

from .beam import plan, said, start, time_of, wait_for_pulse
from .facility import Kafka, ev44, pu00, vc00
from .stored import store, store_commit_marker

TOPICS = {"events": 1, "runs": 1}
QUICK = "disorder_ms = 100\n"


@pytest.fixture
def kafka():
    with contextlib.closing(Kafka(TOPICS, copies=3)) as kafka:
        for topic in TOPICS:
            kafka.set_leader(topic, 0, 1)
        yield kafka


def file_of(cluster, kafka, settings="", more=""):
    file = cluster.directory / "bridge.toml"
    topics = '[topics]\ndetectors = ["events"]\nruns = ["runs"]\n'
    file.write_text(f'brokers = "{kafka.brokers}"\n{QUICK}{settings}\n{topics}{more}')
    return file


def events(pulse):
    return ev44("efu", [time_of(pulse)], [0], [5_000_000] * 2, [1, 10001])


def play(kafka, first, end):
    for pulse in range(first, end):
        kafka.send("events", events(pulse))
    kafka.flush()


def assert_whole(run, pulses):
    gaps = [gap for gap in run["gaps"] if gap["source"] != "monitor"]
    assert (run["exposure"]["counts"], gaps, run["omissions"]) == (2 * pulses, [], [])


def assert_lacks(run, pulses, lost):
    """Every pulse that is live has its events, and few others than the lost ones are not live."""
    for bank in ("bank1", "bank2"):
        (gap,) = (gap for gap in run["gaps"] if gap["source"] == bank)
        # The first pulse has the ID 1.
        assert lost[0] - 8 <= gap["first_pulse"] - 1 <= lost[0]
        assert lost[-1] <= gap["last_pulse"] - 1 <= lost[-1] + 8
        live = pulses - (gap["last_pulse"] + 1 - gap["first_pulse"])
        assert run["sources"][bank]["counts"] == live
    assert "are lost" in str(run["omissions"])


def test_a_change_of_leaders_is_no_outage(cluster, kafka):
    bridge = start(cluster, file_of(cluster, kafka))
    plan(kafka, "run", 0, 280)
    for turn, leader in enumerate([2, 3, 1, 2, 3]):
        for topic in TOPICS:
            kafka.set_leader(topic, 0, leader)
        play(kafka, 60 * turn, 60 * (turn + 1))
        wait_for_pulse(cluster, 60 * turn + 30)
    assert_whole(cluster.audited_run(1), 280)
    assert len(said(bridge, "ready")) == 1, "it never began anew"


def test_brokers_that_take_seconds_to_answer_cost_only_time(cluster, kafka):
    bridge = start(cluster, file_of(cluster, kafka))
    plan(kafka, "run", 0, 80)
    with cluster.paused({"pid": bridge.pid}):
        store(kafka, "events", [events(pulse) for pulse in range(100)])
        kafka.set_delay(2200)
    wait_for(lambda: cluster.api("runs")["runs"], "the run", 150)
    kafka.set_delay(0)
    assert_whole(cluster.audited_run(1), 80)


def test_a_bridge_stops_without_waiting_for_a_slow_answer(cluster, kafka):
    bridge = start(cluster, file_of(cluster, kafka))
    kafka.set_delay(600_000)
    assert bridge.stop() == 0


def test_a_damaged_batch_leaves_a_gap(cluster, kafka):
    bridge = start(cluster, file_of(cluster, kafka))
    plan(kafka, "run", 0, 180)
    play(kafka, 0, 60)
    store(kafka, "events", [events(pulse) for pulse in range(60, 100)], damaged=True)
    play(kafka, 100, 200)
    assert_lacks(cluster.audited_run(1), 180, range(60, 100))
    assert [(line["topic"], line["offset"]) for line in said(bridge, "lost")] == [("events", 60)]


def test_a_damaged_batch_at_the_end_of_a_quiet_topic_holds_nothing_up(cluster, kafka):
    bridge = start(cluster, file_of(cluster, kafka))
    plan(kafka, "run", 0, 80)
    play(kafka, 0, 40)
    wait_for_pulse(cluster, 20)
    store(kafka, "runs", [vc00(time_of(50), 1)] * 5, damaged=True)
    play(kafka, 40, 100)
    run = cluster.audited_run(1)
    assert run["exposure"]["counts"] == 160
    assert "a batch is damaged" in str(run["omissions"])
    assert bridge.stop() == 0
    assert not said(start(cluster, file_of(cluster, kafka)), "lost")


@pytest.mark.parametrize("key", [None, b"efu"])
def test_an_offset_without_a_message_is_a_loss_only_where_compaction_may_be(cluster, kafka, key):
    """The mocks neither compact nor tell a topic's policy, but a marker leaves the same hole."""
    plan(kafka, "run", 0, 180)
    store(kafka, "events", [events(pulse) for pulse in range(60)], key=key)
    store_commit_marker(kafka, "events")
    store(kafka, "events", [events(pulse) for pulse in range(60, 200)], key=key)
    start(cluster, file_of(cluster, kafka, "from_beginning = true"))
    if key:
        assert_lacks(cluster.audited_run(1), 180, range(59, 61))
    else:
        assert_whole(cluster.audited_run(1), 180)


def test_a_standing_veto_mask_is_found_behind_any_number_of_messages(cluster, kafka):
    kafka.send("runs", vc00(time_of(-10_000), 2))
    for _ in range(1500):
        kafka.send("runs", b"")
    kafka.flush()
    start(cluster, file_of(cluster, kafka, more='timing = ["events"]'))
    plan(kafka, "run", 12, 60)
    for pulse in range(80):
        kafka.send("events", pu00(time_of(pulse), 0.25, 1))
        kafka.send("events", events(pulse))
    kafka.flush()
    assert cluster.audited_run(1)["exposure"]["counts"] == 96


def test_a_topic_that_is_recreated_before_any_of_it_was_read_is_noticed(cluster, kafka):
    if not kafka.has_version(2, 3):
        pytest.skip("this librdkafka tells no topic's id")
    assert start(cluster, file_of(cluster, kafka)).stop() == 0
    # The mocks cannot delete a topic, so other brokers take the place of the first.
    with contextlib.closing(Kafka(TOPICS)) as successor:
        file = file_of(cluster, successor)
        refused = cluster.run("bridge", "small", file, check=False)
        assert (refused.returncode, "was recreated" in refused.stderr) == (1, True)
        assert start(cluster, file, "--skip-lost").stop() == 0
        assert start(cluster, file).stop() == 0


def test_the_file_cannot_make_aborted_transactions_count(cluster, kafka):
    """The mocks list no aborted transactions, so this reads what librdkafka logs of its setting."""
    more = '[librdkafka]\nisolation.level = "read_uncommitted"\ndebug = "conf"'
    errors = start(cluster, file_of(cluster, kafka, more=more)).errors()
    assert "isolation.level stays 'read_committed'" in errors
    assert "isolation.level = read_committed" in errors
    assert "read_uncommitted" not in errors


def test_a_full_queue_does_not_pause_fetching_for_a_second(cluster, kafka):
    """The mocks hold too little to show the pause, so this reads librdkafka's log too."""
    if not kafka.has_version(2, 2):
        pytest.skip("this librdkafka's pause cannot be set")
    bridge = start(cluster, file_of(cluster, kafka, more='[librdkafka]\ndebug = "conf"'))
    assert 'fetch.queue.backoff.ms = 10"' in bridge.errors()
