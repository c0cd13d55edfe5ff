"""Tools that play data leave live sources alone."""

import contextlib
import signal

import halvard
import pytest
from harness.program import PATIENCE, wait_for
from harness.stepped import EVENTS_A_PULSE


def test_no_player_displaces_a_source_unless_it_is_told_to(stepped, tmp_path):
    cluster = stepped.cluster
    old, ledger = tmp_path / "old.nxs", tmp_path / "ledger"
    cluster.run("export", "x", "--run", stepped.count(6).id, "--output", old)
    ledger.write_text("kept")
    replay = "replay", old, "--instrument", "x", "--fast"
    generate = "generate", "x", "--seconds", "0.1", "--rate", "1k", "--ledger", ledger
    run = stepped.instrument.start_run(seconds=0.2)
    stepped.play(6)
    for words in (replay, (*replay, "--run"), generate):
        refused = cluster.run(*words, check=False)
        assert refused.returncode != 0
        assert "nothing was played: timing, a." in refused.stderr
    assert ledger.read_text() == "kept"
    stepped.play(12)
    assert stepped.instrument.wait_for_run(run, PATIENCE).exposure.events == 12 * EVENTS_A_PULSE

    # It may come back with a backlog.
    stepped.bank.close()
    assert "a (away, but not signed off)" in cluster.run(*replay, check=False).stderr

    stepped.instrument.start_run()
    for words in (replay, generate):
        refused = cluster.run(*words, "--displace", "--run", check=False)
        assert "has not been stopped" in refused.stderr
    stepped.play(6, bank=False)
    cluster.run(*replay, "--displace")
    with pytest.raises(halvard.SourceError, match="another source has connected"):
        stepped.play(6, bank=False)
    # The first refusal may be raised while later pulses are still on their way.
    with contextlib.suppress(halvard.SourceError):
        stepped.timing.close()


def test_a_generator_follows_one_that_was_killed_but_not_one_that_runs(cluster):
    first = cluster.start_generator(60, rate="1k", run=False)
    wait_for(first.ledger, "its first pulse")
    second = "generate", cluster.name, "--seconds", "0.1", "--rate", "1k"
    assert "has live sources" in cluster.run(*second, check=False).stderr
    played = len(first.ledger())
    wait_for(lambda: len(first.ledger()) > played + 6, "it to carry on")
    first.process.send_signal(signal.SIGKILL)
    first.process.wait()
    cluster.run(*second)
