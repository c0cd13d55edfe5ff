"""Producers of vetoes, and producers that drop, move, share a name or send empty messages."""

import pytest

from .beam import time_of
from .facility import ev44, vc00
from .producer_rig import END, FIRST, LISTED, PLAYED, Rig

PULSES = END - FIRST
VETOED = range(200, 260)
OTHERS = ("bank2", "monitor")
TIMING = '[[producer]]\nname = "timing"\nsends = "pulses"\n'
CHOPPER = '[[producer]]\nname = "chopper"\nsends = "pulses"\n'


@pytest.fixture
def rig(cluster, kafka):
    return Rig(cluster, kafka)


def stretches(listed):
    """As the pulses are counted here, from 0."""
    return [(one["source"], one["first_pulse"] - 1, one["last_pulse"] - 1) for one in listed]


def check_whole(run):
    assert (run["gaps"], run["sources"]["bank1"]["counts"]) == ([], PULSES)


@pytest.mark.parametrize("listed", ["", LISTED + TIMING + CHOPPER])
def test_dropped_vetoes_are_a_gap_in_timing(rig, listed):
    rig.kafka.send("runs", vc00(time_of(30), 1))
    rig.play(lambda pulse: pulse in VETOED or rig.pulse("chopper", pulse))
    run = rig.run(listed)
    assert stretches(run["gaps"]) == [("timing", 199 - 18, 260 + 18)]
    assert run["sources"]["bank1"]["counts"] == PULSES - 98
    assert bool(run["presumed"]) == (not listed)


def test_a_brief_hole_in_timing_is_a_gap_and_takes_no_seconds(rig):
    rig.play(lambda pulse: 245 < pulse < 255 or rig.pulse("chopper", pulse))
    run = rig.run(LISTED + TIMING + CHOPPER)
    assert stretches(run["gaps"]) == [("timing", 245 - 18, 245 - 18 + 60)]
    bank = run["sources"]["bank1"]
    assert bank["counts"] / bank["seconds"] == pytest.approx(60)


def test_a_run_is_marked_if_a_producer_of_vetoes_comes_after_it(rig):
    rig.kafka.send("runs", vc00(time_of(30), 1))
    rig.play()
    rig.run(LISTED)
    for pulse in range(PLAYED):
        rig.pulse("chopper", pulse, veto=int(pulse in VETOED))
    rig.kafka.flush()
    assert stretches(rig.cluster.audited_run(1)["presumed"]) == [("timing", FIRST, END - 1)]


def test_a_run_waits_for_a_listed_producer_of_vetoes(rig):
    rig.kafka.send("runs", vc00(time_of(30), 1))
    rig.play()
    rig.wait_until_it_waits(rig.start_bridge(LISTED + TIMING + CHOPPER), "chopper")
    for pulse in range(PLAYED):
        rig.pulse("chopper", pulse, veto=int(pulse in VETOED))
    rig.kafka.flush()
    run = rig.cluster.audited_run(1)
    assert run["sources"]["bank1"]["counts"] == PULSES - len(VETOED)
    assert (run["gaps"], run["presumed"], run["omissions"]) == ([], [], [])


@pytest.mark.parametrize("listed", ["", LISTED + TIMING + CHOPPER.replace("pulses", "vetoes")])
def test_a_producer_that_speaks_only_to_veto_holds_no_run(rig, listed):
    rig.play(lambda pulse: pulse in (50, 51, 52) and rig.pulse("chopper", pulse, veto=1))
    run = rig.run(listed)
    check_whole(run)
    assert ("timing", FIRST, END - 1) in stretches(run["presumed"])


def test_the_gap_of_a_dropped_straggler_covers_its_pulse(rig):
    """The message that is dropped at pulse 240 may be of any pulse within the disorder."""
    rig.play(lambda pulse: pulse == 240 and rig.next_id("bank1"))
    assert stretches(rig.run(LISTED)["gaps"]) == [("bank1", 240 - 18, 241 + 18)]


def test_an_empty_message_is_no_gap(rig):
    def empty(pulse):
        if pulse == 200:
            rig.kafka.send("events", ev44("bank1", [], [], [], [], rig.next_id("bank1")))

    rig.play(empty)
    check_whole(rig.run())


def test_a_producer_that_leaves_a_partition_holds_no_run(rig):
    rig.play(lambda pulse: rig.events("bank1", pulse, number=0, partition=int(pulse >= 60)), OTHERS)
    check_whole(rig.run())


def test_two_producers_of_one_name_leave_their_pulses_live(rig):
    def namesakes(pulse):
        rig.events("bank1", pulse, "efu")
        if pulse % 2:
            rig.events("bank2", pulse, "efu", partition=1)

    rig.ids["bank2"] = 5000
    rig.play(namesakes, ["monitor"])
    check_whole(rig.run())
