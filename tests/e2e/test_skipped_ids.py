"""The windows of pulse IDs that timing does not declare."""

import itertools

import halvard
import pytest
from harness import wait_for
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.program import PATIENCE


def test_a_skipped_window_that_a_late_bank_fills_is_shown_in_order(cluster):
    with ByHand(cluster) as beam:
        beam.play(12)
        beam.timing.send_pulse(612, charge_uah=1)
        beam.declare(614, 630)
        beam.frame(last_pulse=629, provisional=False)
        beam.count(612, 630)
        beam.frame(last_pulse=629, complete=True)
    firsts = list(dict.fromkeys(frame["first_pulse"] for frame in cluster.frames()))
    assert firsts == sorted(firsts)
    assert [one["complete"] for one in cluster.frames() if one["first_pulse"] == 613] == [
        False,
        True,
    ]
    assert all(one["close_ns"] for one in cluster.frames())
    assert cluster.bins("image", "pulses:613-613")[1]["exposure"]["events"] == EVENTS_PER_PULSE


def test_a_bank_that_is_late_at_the_start_brings_no_frame_from_before_the_first_pulse(cluster):
    with ByHand(cluster) as beam:
        beam.declare(600, 606)
        beam.frame(first_pulse=600, complete=False)
        beam.count(600, 606)
        beam.frame(first_pulse=600, complete=True)
    assert {frame["first_pulse"] for frame in cluster.frames()} == {600}


def test_an_empty_skipped_window_is_corrected_though_timing_is_late_again(cluster):
    with ByHand(cluster) as beam:
        beam.play(12)
        beam.frame(first_pulse=612, provisional=True)
        beam.declare(630, 642)
        beam.frame(first_pulse=612, provisional=False, complete=False)
        beam.frame(first_pulse=642, provisional=True)
        beam.count(630, 642)
        beam.frame(first_pulse=612, complete=True)


def test_timing_that_falls_silent_after_a_skipped_id_is_reported(cluster):
    with ByHand(cluster) as beam:
        beam.play(12)
        beam.timing.close_through(612)
        assert beam.frame(first_pulse=613, provisional=True)["missing"] == ["timing"]
        wait_for(lambda: "from the timing source" in cluster.run("status").stdout, "the problem")


def test_a_sliding_sum_is_whole_though_skipped_ids_cut_its_windows_short(cluster):
    with ByHand(cluster) as beam:
        beam.play(6)
        for pulse in range(606, 720, 2):
            beam.timing.send_pulse(pulse, charge_uah=1)
        beam.declare(720, 726)
        beam.frame(last_pulse=725, provisional=False)
        beam.bank.close_through(725)
        beam.frame(last_pulse=725, complete=True)
    assert cluster.bins("image", "last:1")[1]["exposure"]["seconds"] >= 1


def test_a_sliding_sum_loses_its_counts_as_the_ids_go_on_without_beam(cluster):
    def events_after(last_id, sums):
        following = {"era": 0, "first_pulse": last_id + 1}
        beam.bank.close_through(last_id)
        beam.timing.close_through(last_id)
        wait_for(lambda: cluster.api("state")["next_window"] == following, "the empty window")
        return [cluster.bins("image", one)[0].sum() / EVENTS_PER_PULSE for one in sums]

    with ByHand(cluster) as beam:
        beam.play(120)
        assert events_after(749, ["window", "last:2", "last:9"]) == [6, 90, 120]
        assert events_after(839, ["window", "last:2", "last:9"]) == [0, 0, 120]
        beam.pulse = 840
        beam.play(12)
        # A window without pulses is shown, and so is in the sum, only if it was partial at first.
        shown = [one["first_pulse"] for one in cluster.frames() if one["last_pulse"] >= 852 - 120]
        counts, header = cluster.bins("image", "last:2")
        assert (counts.sum(), header["first_pulse"]) == (12 * EVENTS_PER_PULSE, min(shown))


@pytest.mark.parametrize("era", [0, 1])
def test_a_late_banks_events_from_before_the_first_pulse_are_shown_in_order(cluster, era):
    small = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    windows = small.windows(timeout=PATIENCE)
    expected = []
    if era > 0:
        with ByHand(cluster) as beam:
            beam.play(6)
        cluster.run("timing", "restart", "small")
        expected.append((0, 600, 6 * EVENTS_PER_PULSE))
    with ByHand(cluster) as beam:
        beam.declare(600, 612)
        beam.frame(era=era, first_pulse=606, complete=False)
        beam.count(599, 612)
        beam.frame(era=era, first_pulse=606, complete=True)
    expected += [
        (era, 0, EVENTS_PER_PULSE),
        (era, 600, 6 * EVENTS_PER_PULSE),
        (era, 606, 6 * EVENTS_PER_PULSE),
    ]
    complete = [one for one in cluster.all_frames() if one["complete"] and one["events"]]
    assert [(one["era"], one["first_pulse"], one["events"]) for one in complete] == expected
    yielded = list(itertools.islice((one for one in windows if one.events), len(expected)))
    assert [(*one.start, one.events) for one in yielded] == expected
    for done, following in itertools.pairwise(yielded):
        resumed = small.windows(after=done.seq, timeout=PATIENCE)
        assert next(one for one in resumed if one.events).start == following.start
