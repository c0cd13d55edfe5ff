"""The bridge's open bugs. Each test asserts what is right, and is expected to fail."""

import pytest
from harness.open_bugs import expect, open_bug

from .producer_rig import END, FIRST, Rig

NOTE = "kafka-producers-open-bugs"
PULSES = END - FIRST
OTHERS = ("bank2", "monitor")


@pytest.fixture
def rig(cluster, kafka):
    return Rig(cluster, kafka)


def expect_whole(run):
    expect(run, "the run is stalled")
    expect(not run["gaps"], f"a healthy stream has the gaps {run['gaps']}")
    counts = run["sources"]["bank1"]["counts"]
    expect(counts == PULSES, f"{counts} counts for {PULSES}")


@open_bug(NOTE, race=True)
def test_a_producer_that_leaves_a_partition_holds_no_run(rig):
    rig.play(lambda pulse: rig.events("bank1", pulse, number=0, partition=int(pulse >= 60)), OTHERS)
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
