"""A run goes on after a restore, while the newer archives still hold what that has undone."""

import h5py
import pytest
from harness import wait_for
from harness.by_hand import ByHand
from harness.open_bugs import expect, open_bug
from test_restores import copy_without_archives, listed, restore_under_the_newer_archives

pytestmark = pytest.mark.needs(disk=4)


@pytest.fixture
def filing(start_cluster, tmp_path):
    rule = f'export = "{tmp_path}/files/{{run}}.nxs"'
    return start_cluster(edit={"pulse_hz = 60": f"pulse_hz = 60\n{rule}"})


def play(cluster, first, end, with_bank2=True):
    with ByHand(cluster, *(["bank2"] if with_bank2 else [])) as beam:
        beam.declare(first, end)
        beam.count(first, end)
        for pulse in range(first, end) if with_bank2 else []:
            beam.sources["bank2"].send_events(pulse, [10001] * 10, [5_000_000] * 10, last=True)
        for source in beam.sources.values():
            source.sign_off()


def stop(cluster):
    cluster.run("run", "stop", "small")
    cluster.audited_run(1)


def file_of(cluster):
    return wait_for(lambda: listed(cluster, 1)["file"], "the exporter")


def restore_into_the_run(cluster, deleted):
    """The run has the pulses from 600 to 719. Those up to 839 are undone."""
    cluster.run("run", "start", "small")
    play(cluster, 600, 720)
    copy = copy_without_archives(cluster)
    play(cluster, 720, 780)
    stop(cluster)
    file_of(cluster)
    if deleted:
        cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    cluster.run("run", "start", "small")
    play(cluster, 780, 840)
    cluster.run("run", "stop", "small")
    wait_for(lambda: listed(cluster, 2).get("file"), "the second run's file")
    restore_under_the_newer_archives(cluster, copy)


@pytest.mark.parametrize("deleted", [False, True], ids=["kept", "deleted"])
def test_a_source_that_stays_away_gives_the_run_none_of_its_undone_events(filing, deleted):
    restore_into_the_run(filing, deleted)
    play(filing, 720, 870, with_bank2=False)
    stop(filing)
    path = wait_for(lambda: file_of(filing).get("path"), "the run's file")
    with h5py.File(path) as root:
        assert len(root["entry/bank2_events/event_id"]) == (0 if deleted else 1200)
        rows = root["entry/sources/bank2/not_live_pulses"][:]
        assert {one for row in rows for one in range(*row)} >= set(range(780, 870))
    if not deleted:
        filing.run("recount", "small", "--run", 1)


@open_bug("restored-run-is-filed-without-events", race=True)
def test_a_deleted_run_that_is_stopped_without_archivers_gets_its_new_events(filing):
    restore_into_the_run(filing, deleted=True)
    with filing.paused(*filing.status("archiver")):
        play(filing, 900, 924)
        stop(filing)
        file = file_of(filing)
    expect("sources" in file or "error" in file, "its file has no events, and is final")
