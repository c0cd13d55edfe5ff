# Nothing bounds the totals of runs that wait for a silent source (partly fixed)

**Found by.** The project's own review of [the fix for a silent source](silent-source-stops-frames.md), which lets any number of runs wait.

**How it showed.** In a unit test, 200 runs of a million full bins took over 256 MiB, which is more than a message holds. A checkpoint was one
message, so none would have been saved, and the log keeps every frame that no checkpoint covers.

**Cause.** Each root and gateway, and the checkpoint, holds the packed totals of every run that is not retired.

**Fix.** A large checkpoint [goes in parts](full-log-releases-frames.md). `ACheckpoint.HoldsMoreTotalsThanFitAMessageAndCrossesAGigabitPort` saves
and loads one of over 256 MiB in the simulator, with parts of the real size. It fails if the checkpoint goes whole.

**Still open.** The memory is not bounded, and each checkpoint sends all those totals again. They would have to be left in the frame stream, and summed
again when the run ends. Gateways answer from them too, and each would need that read. That was not tried. Closing the source lets the runs retire.
`RunTotals.OpenBugOfRunsThatWaitTakeBoundedMemoryHoweverManyTheyAre` shows it.
