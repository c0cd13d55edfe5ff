"""The Python source against a real cluster."""

import signal
import sys

import numpy as np
import pytest
from halvard.source import MAX_BATCH_EVENTS, OpenPulse, Source, SourceError
from harness import wait_for


@pytest.fixture
def connect(cluster):
    def make(name, **options):
        return Source(
            "small", name, cluster=cluster.client_file, program=cluster.program, **options
        )

    return make


def test_events_timing_and_readings_arrive_through_a_killed_ingest(cluster, connect):
    random = np.random.default_rng(1)
    image = np.zeros(2 * 8192, np.int64)
    watcher = cluster.watch()
    cluster.run("run", "start", "small", "--at", 600)
    with (
        connect("bank1") as bank,
        connect("monitor") as monitor,
        connect("sample", follow_timing=False) as sample,
        connect("timing") as timing,
    ):
        for pulse in range(600, 660):
            if pulse in (620, 640):
                bank.flush()
                cluster.signal(cluster.process(name=f"ingest-{pulse // 20 % 2}"), signal.SIGKILL)
            timing.send_pulse(pulse, charge_uah=0.5)
            pixels = random.integers(1, 8193, MAX_BATCH_EVENTS + 9 if pulse == 630 else 1000)
            image += np.bincount(pixels - 1, minlength=image.size)
            bank.send_events(pulse, pixels, np.full(pixels.size, 5_000_000), last=True)
            monitor.send_events(pulse, None, [1, 2, 3], last=True)
        sample.send_reading("temperature", 4.2, pulse=655)
    cluster.run("run", "stop", "small")

    assert (bank.saved_events, bank.lost_events) == (image.sum(), 0)
    assert cluster.audited_run(1)["exposure"]["events"] == image.sum() + 180
    assert np.array_equal(cluster.bins("image", "run:1")[0], image)
    reading = {"pulse": 655, "name": "temperature", "value": 4.2}
    wait_for(
        lambda: any(reading.items() <= r.items() for f in watcher.records() for r in f["readings"]),
        "the reading",
    )


def test_a_silent_sensor_holds_no_run_back(cluster, connect):
    with connect("sample") as sample:
        generator = cluster.start_generator(1, "--sources", "timing,bank1")
        sample.send_reading("field", 2.5)
        generator.wait()
        assert cluster.audited_run(1)["exposure"]["events"] > 0
        sample.flush()


def test_the_next_life_learns_what_is_saved(connect):
    with pytest.raises(ZeroDivisionError), connect("bank1") as first:
        first.send_events(10, [1, 2], [5, 6], last=True)
        first.send_events(11, [1, 2, 3], [5, 6, 7], cursor="line 2: größe")
        raise ZeroDivisionError
    with connect("bank1") as second:
        assert second.standing.closed == 11
        assert second.standing.open == (OpenPulse(11, 3, 0),)
        assert second.standing.cursor == "line 2: größe"


def test_a_large_call_that_a_crash_cut_short_counts_once_when_it_is_made_again(cluster, connect):
    cluster.run("run", "start", "small", "--at", 0)
    pixels, tofs_ns = np.ones(MAX_BATCH_EVENTS + 9, np.uint32), np.arange(MAX_BATCH_EVENTS + 9)
    first = connect("bank1")
    write = first._write

    def die_before_the_last_part(parts, events):
        if events < MAX_BATCH_EVENTS:
            raise ZeroDivisionError
        return write(parts, events)

    first._write = die_before_the_last_part
    with pytest.raises(ZeroDivisionError), first:
        first.send_events(0, pixels, tofs_ns, last=True, cursor="1")
    assert first.saved_events == MAX_BATCH_EVENTS

    with connect("bank1") as second, connect("timing") as timing:
        assert (second.standing.closed, second.standing.cursor) == (0, "")
        second.send_events(0, pixels, tofs_ns, last=True, cursor="1")
        timing.send_pulse(0, charge_uah=1)
    cluster.run("run", "stop", "small")
    assert cluster.audited_run(1)["exposure"]["events"] == pixels.size
    assert cluster.bins("image", "run:1")[0].sum() == pixels.size


def test_an_idle_source_that_is_displaced_says_so(connect):
    # The cause must never show before the source has ended, however soon it is looked for.
    for _ in range(10):
        first = connect("bank1")
        with connect("bank1"), first._changed:
            assert first._changed.wait_for(lambda one=first: "connected" in one.trouble(), 90)
            with pytest.raises(SourceError, match="another source has connected"):
                first.flush()
        first.close()


def test_a_callback_may_exit_and_may_send_into_a_full_buffer(connect):
    with connect("bank1", on_outcome=lambda _: sys.exit(3)) as bank:
        bank.close_through(0)
        with pytest.raises(SystemExit):
            bank.flush(30)
        bank._on_outcome = lambda _: None

    def send_many(outcome):
        for _ in range(20_000 if outcome.batch == 1 else 0):
            bank.send_events(5, [1], [1])

    with connect("bank2", on_outcome=send_many, buffer_bytes=1 << 18) as bank:
        bank.close_through(0)
        wait_for(lambda: bank.saved_events == 20_000, "what the callback sent")


def test_mistakes_are_named_and_the_source_goes_on(cluster, connect):
    with pytest.raises(SourceError, match="no source 'bank7'"):
        connect("bank7")
    with connect("bank1") as bank:
        with pytest.raises(TypeError, match="integers"):
            bank.send_events(5, [1], [0.5])
        with pytest.raises(ValueError, match="pixels must be from 0"):
            bank.send_events(5, [-1], [1])
        with pytest.raises(ValueError, match="2 pixels but 1"):
            bank.send_events(5, [1, 2], [1])
        with pytest.raises(ValueError, match="masked"):
            bank.send_events(5, np.ma.array([1, 2], mask=[0, 1]), [1, 2])
        bank.close_through(5)
        bank.flush()
        bank.send_events(5, [1], [1])
        with pytest.raises(SourceError, match="pulse 5 is closed"):
            bank.flush()
        bank.send_events(6, np.arange(10, dtype=">u2")[::2], range(5))
    assert (bank.saved_events, bank.lost_events) == (5, 1)

    outcomes = []
    silent = connect("bank2", on_outcome=outcomes.append)
    silent.close_through(1_000_000, jump=True)
    wait_for(lambda: "waiting for the timing system" in silent.trouble(), "the batch to be held")
    cluster.run("source", "close", "small", "bank2")
    with pytest.raises(SourceError, match="ordered this source closed"):
        wait_for(lambda: silent.send_events(7, [1], [1]) and silent.flush(), "the failure")
    silent.close()
    assert outcomes
    assert all(outcome.fate != "saved" for outcome in outcomes)


def test_a_source_that_is_closed_before_it_has_sent_anything_saves_nothing(cluster, connect):
    outcomes = []
    silent = connect("bank2", on_outcome=outcomes.append)
    cluster.run("source", "close", "small", "bank2")
    sent = []

    def send():
        sent.append(silent.send_events(7, [1], [1]))
        silent.flush()

    with pytest.raises(SourceError, match="ordered this source closed"):
        wait_for(send, "the failure")
    silent.close()
    # It may learn of its closing before it takes a batch, or in the call that has just taken one.
    assert [outcome.batch for outcome in outcomes] in (sent, [*sent, len(sent) + 1])
    assert all(outcome.fate != "saved" for outcome in outcomes)


def test_what_cannot_be_acknowledged_is_reported_on_closing(cluster, connect):
    bank = connect("bank1", timeout=8)
    with cluster.paused(*cluster.status("log")[:2]):
        bank.send_events(5, [1, 2], [1, 2])
        with pytest.raises(TimeoutError):
            bank.flush(0.3)
        with pytest.raises(SourceError, match="batch 1 was not saved"):
            bank.close()
    assert (bank.saved_events, bank.lost_events) == (0, 2)


def test_small_packets_with_a_tick_are_counted_exactly_around_a_refused_one(cluster, connect):
    random = np.random.default_rng(2)
    pixels = random.integers(1, 8193, (3, 500, 100))
    tofs_ns = (random.integers(0, 1_400_000, pixels.shape) * (1e9 / 88_052_500)).astype(np.int32)
    outcomes = []
    cluster.run("run", "start", "small", "--at", 600)
    with connect("bank1", on_outcome=outcomes.append) as bank, connect("timing") as timing:
        for pulse in range(3):
            timing.send_pulse(600 + pulse)
            for packet in range(500):
                if (pulse, packet) == (1, 250):
                    refused = bank.send_events(601, None, [1, 2, 3])
                columns = pixels[pulse, packet], tofs_ns[pulse, packet]
                bank.send_events(600 + pulse, *columns, last=packet == 499)
    cluster.run("run", "stop", "small")

    assert [one.batch for one in outcomes] == list(range(1, 1503))
    assert [(one.batch, one.events) for one in outcomes if one.fate != "saved"] == [(refused, 3)]
    assert cluster.audited_run(1)["exposure"]["events"] == bank.saved_events == pixels.size
    # The pulse of the refused packet is not live.
    assert cluster.api("runs/1")["sources"]["bank1"]["not_live"] == pixels[1].size
    image = np.bincount(pixels[[0, 2]].ravel() - 1, minlength=2 * 8192)
    assert np.array_equal(cluster.bins("image", "run:1")[0], image)
