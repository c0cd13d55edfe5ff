"""Backfills and presets that no steady beam carries through."""

import halvard
import numpy as np
import pytest
from harness import wait_for
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.program import PATIENCE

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
