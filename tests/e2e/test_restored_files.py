"""A restore takes a run's record back, but neither its files nor the deletion of its events."""

from pathlib import Path

import pytest
from harness import wait_for
from harness.by_hand import ByHand
from harness.program import PATIENCE
from test_restores import copy_without_archives, listed, restore_under_the_newer_archives


@pytest.fixture
def filed(start_cluster, tmp_path):
    """Run 1 has the pulses from 606 to 611, and its file."""
    rule = f'export = "{tmp_path}/files/{{run}}.nxs"'
    cluster = start_cluster(edit={"pulse_hz = 60": f"pulse_hz = 60\n{rule}"})
    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run(charge_uah=6)
        beam.play(6)
        beam.small.wait_for_file(1, PATIENCE)
    return cluster


def send_late(cluster, first, pixel, events):
    with ByHand(cluster) as beam:
        beam.pulse = first
        beam.play(6)
        before = getattr(beam.small.run(1).late, "events", 0)
        beam.bank.send_events(607, [pixel] * events, [5] * events, late=True)
        beam.play(6)
        wait_for(lambda: getattr(beam.small.run(1).late, "events", 0) > before, "their count")


def files_of(cluster):
    first = listed(cluster, 1)["file"]
    keys = ("path", "bytes", "xxh3", "sources")
    return [{key: one[key] for key in keys} for one in (first, *first.get("supplements", []))]


def await_late_in_files(cluster, *events):
    def late():
        return tuple(one["sources"]["bank1"]["late"] for one in files_of(cluster))

    wait_for(lambda: late() == events, f"files with {events} late events")
    return files_of(cluster)


def delete(cluster):
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")


def test_a_record_that_was_up_to_date_describes_the_file_as_it_has_grown(filed):
    send_late(filed, 612, 1, 5)
    await_late_in_files(filed, 5)
    copy = copy_without_archives(filed)
    send_late(filed, 624, 2, 3)
    grown = await_late_in_files(filed, 8)
    delete(filed)
    restore_under_the_newer_archives(filed, copy)
    assert await_late_in_files(filed, 8) == grown
    # It checks the file, and would ask before it deleted a run whose file has changed.
    filed.run("archive", "delete", "small", "--run", 1)

    send_late(filed, 624, 3, 2)
    assert await_late_in_files(filed, 8, 2)[:1] == grown


def test_a_supplement_that_has_grown_is_described_so_too(filed):
    delete(filed)
    send_late(filed, 612, 1, 5)
    await_late_in_files(filed, 0, 5)
    copy = copy_without_archives(filed)
    send_late(filed, 624, 2, 3)
    grown = await_late_in_files(filed, 0, 8)
    delete(filed)
    restore_under_the_newer_archives(filed, copy)
    wait_for(lambda: files_of(filed)[:2] == grown, "the record to describe both")


def test_undone_late_events_do_not_pass_for_others_that_no_file_had(filed):
    copy = copy_without_archives(filed)
    send_late(filed, 612, 1, 5)
    folder = Path(await_late_in_files(filed, 5)[0]["path"]).parent
    folder.rename(folder.with_name("away"))
    folder.touch()
    restore_under_the_newer_archives(filed, copy)
    send_late(filed, 612, 2, 5)
    delete(filed)
    # In one step, or an exporter that tries just then would make another folder.
    folder.with_name("link").symlink_to("away")
    folder.with_name("link").replace(folder)
    await_late_in_files(filed, 5, 0)
