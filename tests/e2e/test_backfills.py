"""Backfills and presets that no steady beam carries through."""

import re

import halvard
import numpy as np
import pytest
from harness import wait_for
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.program import PATIENCE
from test_saved_stays_saved import archivers_down, begin_new_chunks, check, quick, said_of_loss

FINE = halvard.Axis("tof", 0, 10_000, 10)


@pytest.mark.parametrize("then", ["stop", "wait", "go on"])
def test_a_backfill_needs_no_further_pulse(cluster, then):
    with ByHand(cluster) as beam:
        beam.play(6)
        run = beam.small.start_run()
        beam.play(24)
        beam.small.set_histogram("fine", FINE, backfill=True)
        if then != "stop":
            wait_for(lambda: beam.small.histogram("fine").counts.sum() > 0, "the backfill")
            assert beam.small.histogram("fine").exposure.pulses == 24
        if then == "go on":
            beam.play(12)
        pulses = beam.small.stop_run(timeout=PATIENCE).exposure.pulses
        fine = beam.small.histogram("fine", run=run)
    assert (fine.counts.sum(), fine.exposure.pulses) == (pulses * EVENTS_PER_PULSE, pulses)
    assert cluster.audited_run(run)["audit"] == "equal"
    cluster.run("recount", "small", "--run", run)


def test_a_backfill_does_not_reach_back_to_pulses_without_geometry(cluster):
    axis = halvard.Axis("d_spacing", 0.5, 2, 10)
    with ByHand(cluster) as beam:
        small = beam.small
        small.remove_histogram("d_spacing")
        calibration = (1 + np.arange(128 * 64), np.full(128 * 64, 4000.0))
        beam.play(6)
        # No run is there to refuse this one for.
        small.set_histogram("planned", axis, backfill=True, at=624)
        small.load_calibration(*calibration, at=618)
        small.set_description({"place/bank1": {}})
        run = small.start_run()
        beam.play(24)
        with pytest.raises(halvard.RefusedError, match="lack the geometry"):
            small.set_histogram("d", axis, backfill=True)
        small.set_histogram("fine", FINE, backfill=True)
        beam.play(6)
        small.stop_run(timeout=PATIENCE)
        for name, first in (("planned", 624), ("fine", 606)):
            found = small.histogram(name, run=run)
            assert found.first_pulse == first
            assert found.counts.sum() == EVENTS_PER_PULSE * found.exposure.pulses


def test_a_backfill_and_its_run_finish_while_the_workers_of_a_node_are_paused(cluster):
    with ByHand(cluster) as beam:
        beam.play(6)
        run = beam.small.start_run()
        beam.play(24)
        with cluster.paused(*cluster.status("worker")[:2]):
            beam.small.set_histogram("fine", FINE, backfill=True)
            beam.play(6)
            beam.small.stop_run(timeout=PATIENCE)
            assert beam.small.histogram("fine", run=run).counts.sum() == 30 * EVENTS_PER_PULSE


def test_a_run_that_is_stopped_before_any_pulse_holds_none(cluster):
    small = halvard.connect("small", cluster.client_file)
    small.start_run()
    run = small.stop_run(timeout=PATIENCE)
    assert run.last_pulse < run.first_pulse


def test_a_deletion_waits_until_a_backfill_has_its_late_events(start_cluster, tmp_path):
    cluster = quick(start_cluster)
    draw = np.random.default_rng(1)
    bursts, size = 6, 60_000
    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run()
        beam.play(12)
        # Bursts that came far apart are counted in turn, and many bins make each turn slow.
        for burst in range(bursts):
            events = draw.integers(1, 8193, size, np.uint32), draw.integers(0, 16e6, size, np.int32)
            beam.bank.send_events(607 + burst, *events, late=True)
            beam.play(120)
        begin_new_chunks(beam)
        axis = halvard.Axis("tof", 0, 16_000, 1000)
        beam.small.set_histogram("fine", axis, groups_per_bank=256, backfill=True)
        cluster.api("commands", {"command": "stop_run", "at": beam.pulse + 6})
        beam.play(12)
        cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    assert cluster.bins("fine", "run:1", part="late")[0].sum() == bursts * size
    export = ("export", "small", "--run", 1, "--only-late", "--output", tmp_path / "1.nxs")
    assert f"{bursts * size} late events of bank1 have been deleted" in cluster.run(*export).stderr


def test_a_backfill_that_failed_is_in_the_history_and_can_be_ordered_again(start_cluster):
    cluster = quick(start_cluster)

    def failures():
        return [one for one in beam.small.orders() if one["command"] == "abandon_backfill"]

    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run()
        earlier = begin_new_chunks(beam)
        copies = {chunk: chunk.read_bytes() for chunk in begin_new_chunks(beam) - earlier}
        with archivers_down(cluster):
            for chunk in copies:
                chunk.unlink()
        said_of_loss(cluster)
        beam.small.set_histogram("fine", FINE, backfill=True)
        beam.play(6)
        (failure,) = wait_for(failures, "the backfill to fail")
        assert failure["run"] == 1
        assert re.match("fine: .* deleted or lost", failure["detail"])

        with archivers_down(cluster):
            for chunk, content in copies.items():
                chunk.write_bytes(content)
        wait_for(lambda: check(cluster).returncode == 0, "the copies to be found")
        beam.small.set_histogram("fine", FINE, backfill=True)
        beam.play(6)
        pulses = beam.small.stop_run(timeout=PATIENCE).exposure.pulses
        fine = beam.small.histogram("fine", run=1)
    assert (fine.counts.sum(), fine.exposure.pulses) == (pulses * EVENTS_PER_PULSE, pulses)
