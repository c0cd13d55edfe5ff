"""`halvard generate` against a real cluster."""

import signal
import time

import numpy as np
import pytest
from harness import halvard, wait_for

SENT = np.dtype(
    [("pulse", "<u8"), ("source", "<u4"), ("veto_bits", "<u4"), ("pixel", "<u4"), ("tof_ns", "<i4")]
)


def events_of(ledger):
    return sum(line["events"] for line in ledger)


def assert_run_is(cluster, number, ledger):
    run = cluster.audited_run(number)
    assert (run["first_pulse"], run["last_pulse"]) == (ledger[0]["pulse"], ledger[-1]["pulse"])
    assert run["exposure"]["events"] == events_of(ledger)
    assert [line["pulse"] for line in ledger] == list(
        range(run["first_pulse"], run["last_pulse"] + 1)
    )


def serving(cluster, source):
    """The ingest to which a source is connected, if there is just one."""
    names = [
        one["name"]
        for one in cluster.api("health")["processes"]
        if one["role"] == "ingest"
        and any(part["name"] == source and part["state"] == "connected" for part in one["parts"])
    ]
    return cluster.process(name=names[0].split("/")[-1]) if len(names) == 1 else None


@pytest.mark.sanitized
def test_each_invocation_fills_a_run_of_its_own(cluster):
    file = cluster.directory / "sent"
    generator = cluster.start_generator(1.05, "--events-out", file)
    generator.wait()
    first = generator.ledger()
    second = cluster.generate(0.5)

    assert [line for _, line in generator.lines] == ["run 1\n"]
    assert len(first) == 63
    assert events_of(first) == pytest.approx(105_000, rel=0.02)
    assert second[0]["pulse"] > first[-1]["pulse"]
    assert all(line["acked_ns"] > line["time_ns"] + 16_666_666 for line in first)
    sent = np.fromfile(file, SENT)
    by_pulse = np.bincount((sent["pulse"] - first[0]["pulse"]).astype(int), minlength=63)
    assert by_pulse.tolist() == [line["events"] for line in first]
    assert_run_is(cluster, 1, first)
    assert_run_is(cluster, 2, second)


def test_packets_hold_the_same_events_as_whole_pulses(cluster):
    uneven = ["--hot-bank", "0.8", "--hot-bank-seconds", "0.2"]
    totals = []
    for number, packets in enumerate([[], ["--packets", "20,300"]], 1):
        generator = cluster.start_generator(0.5, *uneven, *packets)
        generator.wait()
        assert_run_is(cluster, number, generator.ledger())
        totals.append([line["events"] for line in generator.ledger()])
    assert totals[0] == totals[1]


@pytest.mark.sanitized
def test_an_interrupt_ends_the_run_at_the_last_pulse_played(cluster):
    generator = cluster.start_generator(600)
    wait_for(lambda: len(generator.ledger()) > 20, "some pulses")
    assert generator.stop() == 0
    assert_run_is(cluster, 1, generator.ledger())


@pytest.mark.sanitized
def test_nothing_is_lost_when_ingests_are_paused_and_killed(cluster):
    generator = cluster.start_generator(600)

    def carries_on():
        before = len(generator.ledger())
        wait_for(lambda: len(generator.ledger()) > before + 30, "acknowledgements")

    carries_on()
    with cluster.paused(wait_for(lambda: serving(cluster, "timing"), "timing's ingest")):
        carries_on()
    carries_on()
    cluster.signal(wait_for(lambda: serving(cluster, "timing"), "timing's ingest"), signal.SIGKILL)
    carries_on()
    # Once it is interrupted, it gives a backlog only five seconds.
    wait_for(lambda: generator.ledger()[-1]["time_ns"] > time.time_ns() - 2e9, "it to catch up")
    assert generator.stop() == 0
    assert "Sources changed ingest" in generator.errors()
    assert_run_is(cluster, 1, generator.ledger())
    cluster.run("recount", "small", "--run", 1)


def test_it_says_when_it_has_fallen_behind_and_catches_up(cluster):
    generator = cluster.start_generator(600)
    wait_for(generator.ledger, "a pulse")
    with cluster.paused({"pid": generator.pid}):
        time.sleep(1)
    woken_ns = time.time_ns()
    wait_for(lambda: generator.ledger()[-1]["time_ns"] > woken_ns + 2e9, "it to catch up")
    assert generator.stop() == 0
    assert "fell behind real time" in generator.errors()
    assert_run_is(cluster, 1, generator.ledger())


def test_generators_share_an_instrument_and_a_killed_one_returns_with_its_backlog(cluster):
    # The timing system starts last, so that no window is cut before the bank has joined.
    shared = ("--first-pulse", 600, "--start-at", f"{time.time() + 1:.3f}")
    bank = cluster.start_generator(4, "--sources", "bank2", *shared, run=False)
    wait_for(lambda: serving(cluster, "bank2"), "the bank to join")
    rest = cluster.start_generator(4, "--sources", "timing,bank1,monitor,sample", *shared)
    wait_for(lambda: len(bank.ledger()) > 30, "some pulses")
    bank.stop(signal.SIGKILL)
    again = cluster.start_generator(4, "--sources", "bank2", *shared, run=False)
    again.wait()
    rest.wait()

    whole = cluster.generate(4, "--start-at", f"{time.time() - 4:.3f}")
    assert again.ledger(), "the bank was killed too late to leave a backlog"
    assert len(again.ledger()) + len(bank.ledger()) <= len(whole)
    assert cluster.audited_run(1)["exposure"]["events"] == events_of(whole)


def test_a_refused_run_leaves_no_source_to_wait_for(cluster):
    cluster.run("run", "start", "small")
    refused = cluster.run("generate", "small", "--seconds", 1, "--run", check=False)
    assert refused.returncode == 1
    assert "run 1 has not been stopped" in refused.stderr
    ledger = cluster.generate(0.5, "--sources", "timing,bank1", run=False)
    cluster.run("run", "stop", "small")
    assert cluster.audited_run(1)["exposure"]["events"] == events_of(ledger)

    for options, cause in [
        (("--rate", "fast"), "--rate"),
        (("--rate", "nan"), "--rate"),
        (("--sources", "bank9"), "no source 'bank9'"),
        (("--sources", "bank1"), "--first-pulse"),
        (("--ledger", "/no/such/folder/ledger"), "cannot write"),
        (("--first-pulse", 5), "has passed"),
    ]:
        done = cluster.run("generate", "small", "--seconds", 1, *options, check=False)
        assert done.returncode != 0
        assert cause in done.stderr


def test_no_option_takes_nan():
    for command in (("run", "start", "small"), ("chaos",)):
        refused = halvard(*command, "--seconds", "nan", check=False)
        assert "--seconds: 'nan' is not a number" in refused.stderr
