"""A spool keeps what it cannot send, and `halvard spool` sends that as late."""

import contextlib
import json
import shutil
from pathlib import Path

import halvard
from harness.program import PATIENCE, wait_for
from harness.released import unpack_release


def groups_in(cluster, spool):
    listed = json.loads(cluster.run("spool", "list", spool, "--json").stdout)
    keys = "cause", "first_era", "last_era", "first_pulse", "events"
    return [tuple(group[key] for key in keys) for group in listed["groups"]]


def wait_for_late(cluster, run, events):
    def late():
        return cluster.api(f"runs/{run}")["sources"]["a"]["late"]

    wait_for(lambda: late() >= events, "the late events to reach their run")
    assert late() == events


def test_a_wrong_watermark_that_is_outwaited_loses_no_spooled_events(stepped, tmp_path):
    cluster, spool, outcomes = stepped.cluster, tmp_path / "spool", []
    stepped.bank.close()
    bank = stepped.source("a", spool=spool, on_outcome=outcomes.append)
    first = stepped.pulse
    run = stepped.instrument.start_run(seconds=1)
    bank.send_events(first, [1], [500_000])
    bank.close_through(first + 59)
    stepped.play(60, bank=False)
    bank.flush(PATIENCE)
    bank.send_events(first, [2] * 2, [500_000] * 2, last=True)
    bank.send_events(first + 1, [3] * 4, [500_000] * 4, last=True)
    bank.flush(PATIENCE)
    assert [one.fate for one in outcomes] == ["saved", "saved", "set_aside", "set_aside"]
    assert groups_in(cluster, spool) == [("shut out", 0, 0, first, 6)]
    copy = shutil.copytree(spool, tmp_path / "copy")

    partly = cluster.run("spool", "send", spool, check=False)
    assert partly.returncode == 1
    assert "Saved 1 batch with 4 events" in partly.stdout
    assert "already holds events" in partly.stderr
    assert groups_in(cluster, spool) == [("shut out", 0, 0, first, 2)]
    cluster.run("spool", "send", spool, "--new")
    assert groups_in(cluster, spool) == []
    # As after a command that was killed before it could remove them.
    cluster.run("spool", "send", copy, "--new")

    stepped.play(12, bank=False)
    bank.close_through(stepped.pulse - 1)
    bank.flush(PATIENCE)
    assert outcomes[-1].fate == "saved"
    wait_for_late(cluster, run, 6)
    cluster.run("recount", "x", "--run", run)


def test_a_spool_from_before_a_restart_reaches_its_own_era_alone(stepped, tmp_path):
    cluster, first = stepped.cluster, stepped.pulse
    old = stepped.instrument.start_run(seconds=0.1)
    stepped.play(6, bank=False)
    stepped.bank.close()
    with cluster.paused(*cluster.status("ingest")):
        bank = stepped.source("a", spool=tmp_path, timeout=2)
        for pulse, events in ((first, 7), (first + 1, 1)):
            bank.send_events(pulse, [1] * events, [500_000] * events, last=True)
        with contextlib.suppress(halvard.SourceError):
            bank.close()
    cluster.run("timing", "restart", "x")
    stepped.timing, stepped.bank = stepped.source("timing"), stepped.source("a", spool=tmp_path)
    stepped.bank.flush(PATIENCE)
    stepped.leap(first - stepped.pulse)
    new = stepped.count(6)
    stepped.bank.sign_off()
    assert groups_in(cluster, tmp_path) == [("doubtful era", 0, 1, first, 8)]

    assert "--era must say" in cluster.run("spool", "send", tmp_path, check=False).stderr
    assert "already holds" in cluster.run("spool", "send", tmp_path, "--era", 1, check=False).stderr
    cluster.run("spool", "discard", tmp_path, "--from", first + 1, "--yes")
    cluster.run("spool", "send", tmp_path, "--era", 0)
    stepped.play(12, bank=False)
    wait_for_late(cluster, old, 7)
    wait_for(
        lambda: cluster.api(f"runs/{old}", stale="true")["late"]["events"] == 7, "its late part"
    )
    assert cluster.api(f"runs/{new.id}")["sources"]["a"]["late"] == 0
    cluster.run("recount", "x", "--run", old)


def test_a_repeated_command_means_the_same_group(stepped, tmp_path):
    cluster, first = stepped.cluster, stepped.pulse
    stepped.bank.close()
    stepped.play(12, bank=False)
    for pulse in (first + 1, first + 2):
        bank = stepped.source("a", spool=tmp_path, on_outcome=lambda outcome: None)
        bank.close_through(first + 5)
        bank.send_events(pulse, [1], [500_000])
        bank.flush(PATIENCE)
        bank.close()
    assert len(groups_in(cluster, tmp_path)) == 2

    cluster.run("spool", "discard", tmp_path, "--group", 1, "--yes")
    again = cluster.run("spool", "discard", tmp_path, "--group", 1, "--yes", check=False)
    assert "no batch is in that group" in again.stderr
    (left,) = json.loads(cluster.run("spool", "list", tmp_path, "--json").stdout)["groups"]
    assert (left["group"], left["first_pulse"]) == (2, first + 2)


def test_the_list_has_all_of_what_cannot_be_sent(cluster, tmp_path):
    outcomes = []

    def start(name):
        options = {"follow_timing": False, "on_outcome": outcomes.append, "spool": tmp_path / name}
        return halvard.Source(
            "small", name, cluster.client_file, program=cluster.program, timeout=1, **options
        )

    def group_of(name):
        listed = cluster.run("spool", "list", tmp_path / name, "--json")
        return json.loads(listed.stdout)["groups"][0]

    with cluster.paused(*cluster.status("ingest")):
        timing, sample = start("timing"), start("sample")
        timing.send_pulse(5, period=3)
        sample.send_reading("temperature", 4, pulse=5, unit="K", alarm="minor")
        sample.send_reading("temperature", "vanadium", pulse=5)
        for source in (timing, sample):
            with contextlib.suppress(halvard.SourceError):
                source.close()
    cluster.run("timing", "restart", "small")
    outcomes.clear()
    with contextlib.closing(start("timing")), contextlib.closing(start("sample")):
        wait_for(lambda: len(outcomes) == 3, "the batches to be set aside")
    assert group_of("timing")["pulses"][0]["period"] == 3
    number, text = group_of("sample")["readings"]
    assert (number["unit"], number["alarm"], text["text"]) == ("K", "minor", "vanadium")


def test_the_spools_of_14da856_open_whole(start_cluster):
    cluster = unpack_release(start_cluster, Path(__file__).parent / "released/spools")
    cluster.start("--sources-ended")
    spools = {name: cluster.data / f"spool-{name}" for name in "ab"}
    for name, spool in spools.items():
        options = {"program": cluster.program, "spool": spool}
        with halvard.Source("x", name, cluster.client_file, **options) as bank:
            bank.flush(PATIENCE)
    assert cluster.audited_run(2)["sources"]["b"]["counts"] == 7
    assert groups_in(cluster, spools["b"]) == []
    assert groups_in(cluster, spools["a"]) == [("doubtful era", 0, 1, 600, 6)]
    cluster.run("spool", "send", spools["a"], "--era", 0, "--new")
    wait_for_late(cluster, 1, 6)
