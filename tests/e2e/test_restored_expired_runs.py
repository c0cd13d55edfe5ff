"""A run expires after a backup, which is then restored under the newer archives."""

import h5py
import halvard
import numpy as np
import pytest
from harness import wait_for
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.program import PATIENCE
from test_restores import copy_without_archives, listed, restore_under_the_newer_archives

pytestmark = pytest.mark.needs(disk=4)


@pytest.fixture
def expiring(start_cluster, tmp_path):
    rule = f'export = "{tmp_path}/files/{{run}}.nxs"\nkeep_events_hours = 0.0001'
    return start_cluster(edit={"pulse_hz = 60": f"pulse_hz = 60\n{rule}"})


def wait_for_deletion(cluster):
    wait_for(lambda: "deleted" in listed(cluster, 1), "the run to be listed as deleted")


def file_of(cluster):
    return halvard.connect("small", cluster.client_file).wait_for_file(1, PATIENCE)


def pulses_in(path):
    """The first bank's events by pulse, and the pulses that the file says lack some."""
    with h5py.File(path) as root:
        entry, source = root["entry"], root["entry/sources/bank1"]
        groups = [
            entry[name] for name in ("bank1_events", "rejected_events/bank1") if name in entry
        ]
        counts = sum(np.diff([*one["event_index"], len(one["event_id"])]) for one in groups)
        ids = root["entry/DASlogs/pulse_id/value"][:]
        rows = source["deleted_pulses"][:] if "deleted_pulses" in source else []
        return dict(zip(ids, counts, strict=True)), {one for row in rows for one in range(*row)}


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

    by_hand = tmp_path / "by-hand.nxs"
    said = expiring.run("export", "small", "--run", 1, "--output", by_hand)
    assert "deleted before a restore" in said.stderr
    assert file_of(expiring) == str(tmp_path / "files/1.2.nxs")
    for path in (by_hand, file_of(expiring)):
        events, deleted = pulses_in(path)
        whole = {pulse for pulse, count in events.items() if count == EVENTS_PER_PULSE}
        assert whole >= set(range(636, 648))
        assert whole | deleted >= set(events)
        assert not deleted & set(range(637, 648))
    assert "were deleted by" in expiring.run("recount", "small", "--run", 1, check=False).stderr


def test_large_batches_of_such_a_run_reach_its_file_too(expiring):
    def send(seed):
        expiring.generate(0.5, rate="1M", run=False, seed=seed)

    def finish():
        expiring.run("run", "stop", "small")
        expiring.audited_run(1)
        wait_for_deletion(expiring)

    expiring.run("run", "start", "small")
    send(1)
    copy = copy_without_archives(expiring)
    send(2)
    finish()
    first = file_of(expiring)
    restore_under_the_newer_archives(expiring, copy)
    send(3)
    finish()
    old, _ = pulses_in(first)
    events, deleted = pulses_in(file_of(expiring))
    before = {pulse: old[pulse] for pulse in sorted(old)[:30]}
    assert all(events[pulse] == before[pulse] for pulse in before.keys() - deleted)
    assert deleted <= set(sorted(events)[:31])
    with h5py.File(file_of(expiring)) as root:
        assert sum({**events, **before}.values()) == root["entry/sources/bank1/saved"][()]


def test_a_restored_record_names_the_file_that_came_after_the_backup(expiring, tmp_path):
    folder = tmp_path / "files"
    folder.touch()
    expiring.generate(0.3)
    expiring.audited_run(1)
    copy = copy_without_archives(expiring)
    folder.unlink()
    expiring.audited_run(1)
    wait_for_deletion(expiring)
    before = listed(expiring, 1)["file"]

    restore_under_the_newer_archives(expiring, copy)
    expiring.audited_run(1)
    wait_for_deletion(expiring)
    assert file_of(expiring) == before["path"]
    file = listed(expiring, 1)["file"]
    assert {**file, "time_ns": 0} == {**before, "time_ns": 0}
