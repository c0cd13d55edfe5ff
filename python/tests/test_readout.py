"""What a readout's program needs: a spool, a buffer that it can ask about, and a new token."""

import multiprocessing
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from halvard.source import Source, SourceError
from harness import wait_for
from harness.program import ROOT, Child

sys.path.insert(0, str(ROOT / "tests" / "e2e"))
from readout_outage import events_in_pulse, play_timing, present_pulse

READOUT = ROOT / "build" / "tests" / "readout"
RANDOM = np.random.default_rng(1)
PIXELS = RANDOM.integers(1, 8193, 20_000)
TOFS = RANDOM.integers(0, 16_000_000, 20_000)


def connect(cluster, name, file=None, **options):
    return Source("small", name, file or cluster.client_file, program=cluster.program, **options)


def spooled_bytes(directory):
    return sum(file.stat().st_size for file in Path(directory).glob("*.spool"))


def test_a_full_buffer_says_so_and_why_and_a_fork_does_not_hold_up_closing(cluster):
    with connect(cluster, "bank1", buffer_bytes=1 << 20) as bank:
        with cluster.paused(*cluster.status("ingest")):
            sent = 0
            while bank.try_send(sent, PIXELS, TOFS, last=True, timeout=0.5):
                sent += 1
            assert 0 < sent < 30
            assert bank.buffered_bytes >= bank.buffer_bytes
            wait_for(lambda: "ingest" in bank.trouble(), "the cause")
        bank.flush()
        wait_for(lambda: not bank.trouble() and not bank.buffered_bytes, "all to be well")
        assert bank.try_send(sent, PIXELS, TOFS, last=True) == sent + 1
        pool = multiprocessing.get_context("fork").Pool(1)
    with pool:
        # If the fork had kept the pipe open, it would have been killed.
        assert bank._process.returncode == 0
    assert bank.saved_events == (sent + 1) * PIXELS.size


def test_a_revoked_token_is_replaced_without_losing_the_buffer(cluster):
    file = cluster.directory / "daq.toml"
    cluster.run("token", "create", "leaked", "--send", "small", "--output", file)
    with connect(cluster, "bank1", file) as bank:
        cluster.run("token", "revoke", "leaked")
        pulses = iter(range(600))

        def refused():
            bank.send_events(next(pulses), [1], [1], last=True)
            return "revoked" in bank.trouble()

        wait_for(refused, "the token to be refused")
        last = next(pulses)
        bank.send_events(last, [1], [1], last=True)
        cluster.run("token", "create", "new", "--send", "small", "--output", f"{file}.new")
        Path(f"{file}.new").replace(file)
    assert (bank.saved_events, bank.lost_events) == (last + 1, 0)


def test_a_running_source_outlasts_the_clusters_credentials(cluster):
    file = cluster.directory / "daq.toml"
    cluster.run("token", "create", "old", "--send", "small", "--output", file)
    with connect(cluster, "bank1", file) as bank:
        cluster.stop()
        bank.send_events(0, [1], [1], last=True)
        shutil.rmtree(cluster.data / "credentials")
        cluster.start()
        wait_for(lambda: "certificate" in bank.trouble(), "the new certificates to be refused")
        cluster.run("token", "revoke", "old")
        cluster.run("token", "create", "new", "--send", "small", "--output", f"{file}.new")
        Path(f"{file}.new").replace(file)
        wait_for(lambda: bank.saved_events == 1, "the batch to be saved")


def test_a_spool_starts_without_the_cluster_and_declares_what_does_not_fit(cluster, tmp_path):
    cluster.run("run", "start", "small", "--at", 0)
    cluster.stop()
    options = {"spool": tmp_path / "bank1", "spool_bytes": 1 << 20, "buffer_bytes": 1 << 20}
    with connect(cluster, "bank1", **options) as bank:
        with pytest.raises(SourceError, match="another source is using it"):
            connect(cluster, "bank1", **options)
        with pytest.raises(ValueError, match="no cursors"):
            bank.close_through(0, cursor="here")
        for pulse in range(60):
            bank.send_events(pulse, PIXELS, TOFS, last=True)
        wait_for(lambda: "the spool is full" in bank.trouble(), "the spool to be full")
        assert wait_for(lambda: spooled_bytes(tmp_path / "bank1"), "a write") <= 1 << 20
        cluster.start()
        bank.flush()
        with connect(cluster, "timing") as timing:
            for pulse in range(60):
                timing.send_pulse(pulse, charge_uah=1)
    cluster.run("run", "stop", "small")
    run = cluster.audited_run(1)
    live = run["sources"]["bank1"]["pulses"]
    assert 0 < live < 60
    assert run["exposure"]["events"] == bank.saved_events == live * PIXELS.size
    assert bank.lost_events == (60 - live) * PIXELS.size


def test_closing_in_an_outage_says_that_the_spool_has_the_rest(cluster, tmp_path):
    with cluster.paused(*cluster.status("ingest")):
        first = connect(cluster, "bank1", spool=tmp_path, timeout=1)
        first.send_events(0, [1], [1], last=True)
        with pytest.raises(SourceError, match="batch 1 waits in the spool"):
            first.sign_off()
    connect(cluster, "bank1", spool=tmp_path).close()
    with connect(cluster, "bank1") as third:
        assert (third.standing.closed, first.lost_events) == (1, 0)


def test_a_program_that_dies_leaves_nothing_to_hold_its_spool_or_to_join(cluster, tmp_path):
    def start(*options):
        words = [cluster.program, "send", "small", "bank1", "--wait=600", *options]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        return subprocess.Popen([*words, f"--cluster={cluster.client_file}"], **pipes)

    with cluster.paused(*cluster.status("ingest")):
        joining, spooling = start(), start(f"--spool={tmp_path}")
        spooling.stdin.write(b'{"closed": 7}\n')
        spooling.stdin.flush()
        wait_for(lambda: spooled_bytes(tmp_path), "a write")
        for child in (joining, spooling):
            child.stdin.close()
            child.stdout.close()
        try:
            wait_for(lambda: None not in (joining.poll(), spooling.poll()), "both to end")
        finally:
            joining.kill()
            spooling.kill()
    connect(cluster, "bank1", spool=tmp_path).close()
    with connect(cluster, "bank1") as third:
        assert third.standing.closed == 7


def test_a_callback_hears_what_was_refused_of_an_earlier_life(cluster, tmp_path):
    outcomes = []
    with cluster.paused(*cluster.status("ingest")):
        first = connect(cluster, "bank1", spool=tmp_path, timeout=1, on_outcome=outcomes.append)
        first.send_events(0, None, [1, 2])
        first.close()
    connect(cluster, "bank1", spool=tmp_path, on_outcome=outcomes.append).close()
    told = [(one.batch, one.fate, one.events) for one in outcomes]
    assert told == [(1, "spooled", 2), (0, "refused", 2)]


def test_a_callback_may_ask_for_trouble_while_its_source_is_destroyed(cluster, tmp_path):
    words = [READOUT.with_name("giving_up_main"), cluster.client_file, tmp_path]
    with cluster.paused(*cluster.status("ingest")):
        said = subprocess.run(words, capture_output=True, text=True, timeout=60, check=True)
    # Its three tries to sign off are one batch.
    assert [line.split()[0] for line in said.stdout.splitlines()] == ["1", "2"]


def test_a_life_without_the_spool_declares_what_it_skips(cluster, tmp_path):
    cluster.run("run", "start", "small", "--at", 0)
    first = connect(cluster, "bank1", spool=tmp_path)
    first.send_events(0, [1], [1], last=True)
    first.close()
    with connect(cluster, "bank1") as second, connect(cluster, "timing") as timing:
        assert (second.standing.closed, second.standing.cursor) == (1, "")
        for pulse in range(6):
            timing.send_pulse(pulse, charge_uah=1)
        second.send_events(4, [1], [1], last=True)
        second.send_events(5, [1], [1], last=True)
    cluster.run("run", "stop", "small")
    assert cluster.audited_run(1)["sources"]["bank1"]["pulses"] == 2


def test_the_example_readout_killed_in_an_outage_loses_only_what_it_declares(cluster, tmp_path):
    rate, spool = 200_000, tmp_path / "spool"

    def start(first, end):
        words = [READOUT, cluster.client_file, "small", "bank1", spool, first, end, rate, 8192]
        return Child(words, tmp_path / "readout.log", cluster.env)

    first = present_pulse() + 6
    cluster.run("run", "start", "small", "--at", first)
    with connect(cluster, "timing") as timing:
        play_timing(timing, first, first + 1)
        readout = start(first, first + 100_000)
        with cluster.paused(*cluster.status("ingest")):
            wait_for(lambda: spooled_bytes(spool) > 600_000, "a second's events on disk")
            readout.stop(signal.SIGKILL)
            again = present_pulse() + 6
            end = again + 60
            readout = start(again, end)
            before = spooled_bytes(spool)
            wait_for(lambda: spooled_bytes(spool) > before, "the next life to spool")
        readout.wait()
        play_timing(timing, first + 1, end)
    cluster.run("run", "stop", "small")

    run = cluster.audited_run(1)
    live = run["sources"]["bank1"]["pulses"]
    assert 60 < live < end - first
    assert cluster.bins("image", "run:1")[0].sum() == live * events_in_pulse(rate)
    cluster.run("recount", "small", "--run", 1)
