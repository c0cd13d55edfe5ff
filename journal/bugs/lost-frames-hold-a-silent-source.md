# No write-off ended the loss of the frames that a long-silent source must correct

**Found by.** The project's own simulated test of [the fix for a silent source](silent-source-stops-frames.md).

**How it showed.** With a limit of 20 held windows, a source was silent for 15 s, and every archived copy of the frames was lost. When the source
returned, its windows stayed incomplete. The other sources' frames kept coming, and the leader named the cause. A restored copy made every count
exact. But without one, a write-off of the source's pulses was accepted and never carried out. With the real limit this takes over 200,000 incomplete windows.

**Cause.** A source is counted in order, and each correction restates its window's last frame. A write-off was such a correction too, so it needed the lost frames.
Until then none of that source's later windows was counted, and no run since the loss finished. Nor did the command give an order for lost frames.

**Fix.** A new kind of commit passes windows for one source without a frame, and lists them as lost in their runs. Those that another source still lacks stay open, and
are marked, so that no later correction completes them. The root reads past a gap in the frames, and trusts only frames that nothing in the gap can have replaced.
So only windows whose last frame may be lost are passed. `archive write-off` names those, and gives the orders.
Python's `windows()` takes a window for written off once a later one is final.

**Weighed and dropped.** A frame made from the stretch's outline would take back the other sources' tallies and readings, which viewers have seen.

**Cost.** A commit has one more field. Viewers get no last frame of those windows. Up to 4,096 frames before a loss may count as lost with it. Afterwards the number of
incomplete windows is an estimate, until none is shelved.

**On the way.** An independent test of the fix, by a model, reached the limit on the real programs with one-pulse windows at 1,000 Hz. The write-off worked, with about
480,000 incomplete windows. But the passed pulses were in the run's `lost` and not in its `gaps`, which now list them too. Its two tries with two silent sources did not reach the write-off,
on an overloaded machine, so only the simulator has shown that case.

**Test.** `AWriteOffEndsTheirWaitForLostFrames`, `OfTwoSourcesEachIsWrittenOffForLostFrames` and `NoneIsCompleteThatARestoreCameTooLateFor`,
in `tests/system/root_guards_test.cpp`, and `test_windows_that_are_written_off_without_a_frame_hold_no_later_one_up`.
