"""A run's late events reach a backfilled histogram one arrival after another."""

import h5py
import halvard
import numpy as np
from harness.by_hand import ByHand
from harness.program import PATIENCE, wait_for

BURSTS, EVENTS = 12, 20_000


def test_a_runs_file_waits_for_the_late_part_of_its_backfills(start_cluster, tmp_path):
    export = f'export = "{tmp_path}/{{run}}.nxs"'
    cluster = start_cluster(edit={"pulse_hz = 60": f"pulse_hz = 60\n{export}"})
    random = np.random.default_rng(1)
    with ByHand(cluster) as beam:
        small = beam.small
        beam.play(6)
        run = small.start_run()
        beam.play(6)
        for _ in range(BURSTS):
            ids, tofs = random.integers(1, 8000, EVENTS), random.integers(0, 16_000_000, EVENTS)
            beam.bank.send_events(607, ids, tofs, late=True)
            beam.play(30)
        counted = lambda: small.histogram("image", run=run, part="late").counts.sum()  # noqa: E731
        wait_for(lambda: counted() == BURSTS * EVENTS, "the late part")
        axis = halvard.Axis("tof", 0, 16_000, 1000)
        small.set_histogram("fine", axis, groups_per_bank=256, backfill=True)
        small.stop_run(timeout=PATIENCE)
        path = small.wait_for_file(run, 3 * PATIENCE)
    with h5py.File(path) as root:
        assert root["entry/late_part/fine_histogram/counts"][()].sum() == BURSTS * EVENTS
