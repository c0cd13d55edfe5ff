"""A cluster is offered four times what it has just been found to take."""

import pytest
from harness.overload import offer, slow_every_log_disk

# Memory is compared with that under a light offer. Capacity needs a backlog of several syncs.
LIGHT_RATE = 20e6
PROBE_RATE = 40e6
SECONDS = 2
# No event takes less in a message.
LEAST_EVENT_BYTES = 2.5


@pytest.mark.alone
def test_four_times_capacity_is_pushed_back_and_all_is_counted_in_the_end(cluster):
    slow_every_log_disk(cluster)
    light = offer(cluster, LIGHT_RATE, 1)
    probe = offer(cluster, PROBE_RATE, 1)
    capacity = probe.counted
    assert capacity < PROBE_RATE / 1.5, "the probe did not find the limit"

    # The disks stay slow: it recovers because the offer ends. `offer` checks every event.
    overload = offer(cluster, 4 * capacity, SECONDS)
    print(probe, overload, sep="\n")
    assert overload.saved < overload.offered / 2, "the sources were not held back"
    assert overload.counted > capacity / 2, "the overload cost most of the capacity"
    # The light offer overrates capacity, but shows if both the probe and the overload collapse.
    assert overload.counted > min(light.counted, LIGHT_RATE / 1.5) / 2
    assert 0 < overload.pictures < overload.frames, "no picture was skipped"
    # The backlog waits at the sources. Log nodes also cache what they have lately saved.
    backlog_bytes = (overload.offered - overload.saved) * SECONDS * LEAST_EVENT_BYTES
    for role in ("ingest", "worker", "node", "merger", "root", "gateway"):
        assert overload.peak_bytes[role] - light.peak_bytes[role] < backlog_bytes / 4, role
    assert max(overload.peak_bytes.values()) < 512 << 20
