"""A run expires after a backup, which is then restored under the newer archives."""

import h5py
import pytest
from harness import wait_for
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.open_bugs import expect, open_bug
from test_restores import copy_without_archives, listed, restore_under_the_newer_archives


@pytest.fixture
def expiring(start_cluster, tmp_path):
    rule = f'export = "{tmp_path}/files/{{run}}.nxs"\nkeep_events_hours = 0.0001'
    return start_cluster(edit={"pulse_hz = 60": f"pulse_hz = 60\n{rule}"})


def wait_for_deletion(cluster):
    wait_for(lambda: "deleted" in listed(cluster, 1), "the run to be listed as deleted")


@open_bug("restored-run-hides-its-new-events")
def test_an_expired_run_that_goes_on_after_a_restore_gives_its_new_events(expiring, tmp_path):
    def finish_from(pulse):
        with ByHand(expiring) as beam:
            beam.pulse = pulse
            beam.play(18)
        assert expiring.audited_run(1)["exposure"]["events"] == 18 * EVENTS_PER_PULSE
        wait_for_deletion(expiring)

    with ByHand(expiring) as beam:
        beam.play(6)
        beam.small.start_run(charge_uah=18)
        beam.play(6)
    copy = copy_without_archives(expiring)
    finish_from(612)
    restore_under_the_newer_archives(expiring, copy)
    finish_from(636)

    path = tmp_path / "by-hand.nxs"
    said = expiring.run("export", "small", "--run", 1, "--output", path, check=False)
    expect(said.returncode == 0, said.stderr)
    with h5py.File(path) as root:
        assert len(root["entry/bank1_events/event_id"]) >= 12 * EVENTS_PER_PULSE


# An exporter may read the restored log before it hears of the deletion.
@open_bug("restored-run-never-finds-its-file", race=True)
def test_a_restored_record_names_the_file_that_came_after_the_backup(expiring, tmp_path):
    folder = tmp_path / "files"
    folder.touch()
    expiring.generate(0.3)
    expiring.audited_run(1)
    copy = copy_without_archives(expiring)
    folder.unlink()
    expiring.audited_run(1)
    wait_for_deletion(expiring)
    path = listed(expiring, 1)["file"]["path"]

    restore_under_the_newer_archives(expiring, copy)
    expiring.audited_run(1)
    # No exporter records a first file after this.
    wait_for_deletion(expiring)
    file = listed(expiring, 1).get("file") or {}
    expect(file.get("path") == path, f"the record's file is {file}")
