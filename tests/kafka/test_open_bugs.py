"""The bridge's open bugs. Each test asserts what is right, and is expected to fail."""

import pytest
from harness.open_bugs import expect, open_bug

from .beam import time_of
from .facility import ev44, vc00
from .producer_rig import END, FIRST, LISTED, PLAYED, Rig

NOTE = "kafka-producers-open-bugs"
PULSES = END - FIRST
VETOED = range(200, 260)
OTHERS = ("bank2", "monitor")


@pytest.fixture
def rig(cluster, kafka):
    return Rig(cluster, kafka)


def expect_whole(run):
    expect(run, "the run is stalled")
    expect(not run["gaps"], f"a healthy stream has the gaps {run['gaps']}")
    counts = run["sources"]["bank1"]["counts"]
    expect(counts == PULSES, f"{counts} counts for {PULSES}")


def expect_vetoed_or_marked(run):
    counts = run["sources"]["bank1"]["counts"]
    presumed = any(one["source"] == "timing" for one in run["presumed"])
    marked = run["gaps"] or run["omissions"] or presumed
    expect(counts == PULSES - len(VETOED) or marked, f"{counts} counts, with no mark")


@open_bug(NOTE, race=True)
def test_dropped_vetoes_are_marked(rig):
    rig.kafka.send("runs", vc00(time_of(30), 1))
    rig.play(lambda pulse: pulse in VETOED or rig.pulse("chopper", pulse))
    expect_vetoed_or_marked(rig.run())


@open_bug(NOTE, race=True)
def test_a_run_is_marked_if_a_producer_of_vetoes_comes_after_it(rig):
    rig.kafka.send("runs", vc00(time_of(30), 1))
    rig.play()
    rig.run(LISTED)
    for pulse in range(PLAYED):
        rig.pulse("chopper", pulse, veto=int(pulse in VETOED))
    rig.kafka.flush()
    expect_vetoed_or_marked(rig.cluster.audited_run(1))


@open_bug(NOTE, race=True)
def test_the_gap_of_a_dropped_straggler_covers_its_pulse(rig):
    """The message that is dropped at pulse 240 was for pulse 228, whose ID is 229."""
    rig.play(lambda pulse: pulse == 240 and rig.next_id("bank1"))
    gaps = rig.run(LISTED)["gaps"]
    expect(any(gap["first_pulse"] <= 229 <= gap["last_pulse"] for gap in gaps), f"only {gaps}")


@open_bug(NOTE, race=True)
def test_a_producer_that_leaves_a_partition_holds_no_run(rig):
    rig.play(lambda pulse: rig.events("bank1", pulse, number=0, partition=int(pulse >= 60)), OTHERS)
    expect_whole(rig.run_unless_stalled())


@open_bug(NOTE, race=True)
def test_a_producer_that_speaks_only_to_veto_holds_no_run(rig):
    rig.play(lambda pulse: pulse in (50, 51, 52) and rig.pulse("chopper", pulse, veto=1))
    expect_whole(rig.run_unless_stalled())


@open_bug(NOTE, race=True)
def test_two_producers_of_one_name_leave_their_pulses_live(rig):
    def namesakes(pulse):
        rig.events("bank1", pulse, "efu")
        if pulse % 2:
            rig.events("bank2", pulse, "efu", partition=1)

    rig.ids["bank2"] = 5000
    rig.play(namesakes, ["monitor"])
    expect_whole(rig.run_unless_stalled())


@open_bug(NOTE, race=True)
def test_an_empty_message_is_no_gap(rig):
    def empty(pulse):
        if pulse == 200:
            rig.kafka.send("events", ev44("bank1", [], [], [], [], rig.next_id("bank1")))

    rig.play(empty)
    expect_whole(rig.run())
