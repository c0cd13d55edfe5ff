"""What late events add to the list of runs, which is never deleted."""

import time

import numpy as np
from harness import wait_for
from harness.by_hand import ByHand
from harness.open_bugs import expect, open_bug
from harness.program import PATIENCE


@open_bug("late-trickle-fills-the-catalogue")
def test_a_few_late_events_take_less_room_than_all_before_them(cluster):
    axis = {"quantity": "tof", "low": 0, "high": 16_000, "bins": 1 << 20}
    cluster.api("commands", {"command": "set_histogram", "name": "fine", "axis": axis})
    draw, sent = np.random.default_rng(1), 0

    def gain(beam, events):
        nonlocal sent
        tofs_ns = draw.integers(0, 16_000_000, events, np.int32)
        beam.bank.send_events(607, np.ones(events, np.uint32), tofs_ns, late=True)
        beam.play(6)
        sent += events
        wait_for(lambda: getattr(beam.small.run(1).late, "events", 0) == sent, "their count")

    def archived_bytes():
        copies = cluster.data.glob("archiver-?/streams/small/_runs")
        sizes = (sum(one.stat().st_size for one in copy.glob("*.entries")) for copy in copies)
        return max(sizes, default=0)

    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run(charge_uah=6)
        beam.play(6)
        cluster.audited_run(1)
        gain(beam, 200_000)
        wait_for(lambda: archived_bytes() > 100_000, "the catalogue's archive")
        before = archived_bytes()
        for _ in range(6):
            gain(beam, 1)
        # Nothing tells when the catalogue's entries are archived, which takes some seconds.
        end = time.monotonic() + PATIENCE
        while (added := archived_bytes() - before) < before and time.monotonic() < end:
            time.sleep(0.1)
    expect(added < before, f"six events added {added} bytes to {before}")
