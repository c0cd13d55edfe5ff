"""A run goes on after a restore, while the newer archives still hold what that has undone."""

import signal

import h5py
import pytest
from harness import wait_for
from harness.by_hand import ByHand
from test_restores import (
    copy_without_archives,
    listed,
    mounts_of,
    restore_under_the_newer_archives,
)
from test_saved_stays_saved import entries_trimmed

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


def test_a_deleted_run_that_is_stopped_without_archivers_gets_its_new_events(filing):
    restore_into_the_run(filing, deleted=True)
    with filing.paused(*filing.status("archiver")):
        play(filing, 900, 924)
        stop(filing)
        file = file_of(filing)
    assert "sources" in file or "error" in file, "its file has no events, and is final"
    with h5py.File(wait_for(lambda: file_of(filing).get("path"), "the run's file")) as root:
        assert len(root["entry/bank2_events/event_id"]) >= 240
        assert root["entry/DASlogs/pulse_id/value"][-1] == 923


def test_archivers_that_return_to_an_idle_instrument_go_on_from_the_restore(filing):
    filing.run("run", "start", "small")
    play(filing, 600, 660)
    copy = copy_without_archives(filing)
    # An entry for each pulse puts the deletion's landmark beyond all that follow the restore.
    with ByHand(filing) as beam:
        for pulse in range(660, 860):
            beam.declare(pulse, pulse + 1)
        beam.count(660, 860)
    play(filing, 860, 866)
    stop(filing)
    file_of(filing)
    filing.run("archive", "delete", "small", "--run", 1, "--yes")
    restore_under_the_newer_archives(filing, copy)
    archivers = filing.status("archiver")
    with filing.paused(*archivers):
        play(filing, 660, 666, with_bank2=False)
        stop(filing)
        filing.run("run", "start", "small")
        play(filing, 666, 672, with_bank2=False)
        filing.run("run", "stop", "small")
        filing.audited_run(2)
        # Those that take their places do not see timing grow.
        for archiver in archivers:
            filing.signal(archiver, signal.SIGKILL)
    aside = "archiver-?/set-aside/*/streams/small/"
    wait_for(lambda: list(filing.data.glob(aside + "timing")), "timing's undone entries to go")
    waiting = "has not found its deletions"
    wait_for(lambda: waiting not in filing.run("status", check=False).stdout, "both archivers")
    wait_for(lambda: list(filing.data.glob(aside + "bank2")), "the silent source's to go")
    with h5py.File(wait_for(lambda: file_of(filing).get("path"), "the run's file")) as root:
        assert root["entry/DASlogs/pulse_id/value"][-1] == 665
        assert len(root["entry/bank1_events/event_id"]) > 0
        assert len(root["entry/bank2_events/event_id"]) == 0
    filing.run("recount", "small", "--run", 2)


def play_with_a_reading(cluster, first, kelvin):
    with ByHand(cluster, "sample") as beam:
        beam.pulse = first
        beam.sources["sample"].send_reading("temperature", kelvin, pulse=first + 1)
        beam.play(60)
        for source in beam.sources.values():
            source.sign_off()


@pytest.mark.parametrize("before", [[4], []], ids=["signed off", "never joined"])
def test_a_source_of_sensors_that_stays_away_gives_the_run_no_undone_readings(
    cluster, tmp_path, before
):
    def exported(*options):
        cluster.run("export", "small", "--run", 1, "--output", tmp_path / "1.nxs", *options)
        with h5py.File(tmp_path / "1.nxs") as root:
            return set(root.get("entry/DASlogs/temperature/value", [])) & {4, 77}

    cluster.run("run", "start", "small")
    play_with_a_reading(cluster, 600, 4) if before else play(cluster, 600, 660)
    copy = copy_without_archives(cluster)
    play_with_a_reading(cluster, 660, 77)
    stop(cluster)
    assert exported(*mounts_of(cluster)) == {*before, 77}
    restore_under_the_newer_archives(cluster, copy)
    with cluster.paused(*cluster.status("archiver")):
        play(cluster, 660, 780)
        stop(cluster)
        assert exported() == set(before)


def test_the_archives_set_every_stream_aside_once_timing_goes_on(cluster):
    def set_aside():
        return list(cluster.data.glob("archiver-?/set-aside/*/streams/small/sample"))

    play_with_a_reading(cluster, 600, 4)
    copy = copy_without_archives(cluster)
    cluster.run("run", "start", "small")
    play_with_a_reading(cluster, 660, 77)
    stop(cluster)
    cluster.run("recount", "small", "--run", 1, *mounts_of(cluster))
    restore_under_the_newer_archives(cluster, copy)
    waiting = "entries of small/sample and the log has"
    wait_for(lambda: waiting in cluster.run("status", check=False).stdout, "the archivers")
    assert not set_aside()
    cluster.start_generator(600, "--sources", "timing", run=False)
    wait_for(set_aside, "the absent source's undone entries to go")
    wait_for(lambda: waiting not in cluster.run("status", check=False).stdout, "both archivers")


def test_a_run_that_goes_on_is_exported_though_its_deletion_has_been_folded(cluster, tmp_path):
    cluster.run("run", "start", "small")
    play(cluster, 600, 720)
    # Otherwise the restored log has every event, and the export rightly lacks none.
    wait_for(lambda: entries_trimmed(cluster, "bank2") > 100, "the log to give the events up")
    copy = copy_without_archives(cluster)
    play(cluster, 720, 780)
    stop(cluster)
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    # Each gap between two runs takes an order, and archivers keep only 512 as they were given.
    with ByHand(cluster) as beam:
        for first in range(780, 780 + 520 * 6, 6):
            last = beam.small.start_run(at=first + 1, charge_uah=1)
            beam.declare(first, first + 6)
        beam.bank.close_through(first + 5, jump=True)
        cluster.audited_run(last)
    cluster.run("archive", "delete", "small", "--outside-runs", "--yes")
    restore_under_the_newer_archives(cluster, copy)
    play(cluster, 900, 924)
    stop(cluster)

    said = cluster.run("export", "small", "--run", 1, "--output", tmp_path / "1.nxs")
    assert "deleted before a restore" in said.stderr
    with h5py.File(tmp_path / "1.nxs") as root:
        assert len(root["entry/bank2_events/event_id"]) >= 240
    wait_for(lambda: "deleted" in listed(cluster, 1), "the list to show the deletion")
