# No write-off ends the loss of the frames that a long-silent source must correct (open)

**Found by.** The project's own simulated test of [the fix for a silent source](silent-source-stops-frames.md).

**How it showed.** With a limit of 20 held windows, a source was silent for 15 s, and every archived copy of the frames was lost. When the source
returned, its windows stayed incomplete. The other sources' frames kept coming, and the leader named the cause. A restored copy made every count
exact. But without one, a write-off of the source's pulses was accepted and never carried out. With the real limit this takes over 200,000 incomplete windows.

**Cause.** A source is counted in order, and each correction restates its window's last frame. A write-off is such a correction too, so it needs the lost frames.
Until then none of that source's later windows is counted, and no run since the loss finishes.

**Weighed, and not built.** A frame made from the stretch's outline would take back the other sources' tallies and readings, which viewers have seen.
A fix needs a new kind of commit, which passes a whole stretch for one source without a frame, and every reader of frames must learn it. That was not tried.

**Test.** `TheyWaitForARestoredCopyIfTheirFramesAreLost`, and `OpenBugAWriteOffEndsTheirWaitForLostFrames`, which is expected to fail.
Both are in `tests/system/root_guards_test.cpp`.
