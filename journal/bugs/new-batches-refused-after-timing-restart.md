# A spool was refused as from before a restart of timing, though its batches were newer

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** A spool was empty at the restart. The next life spooled 6,000 events and never joined, and the one
after was refused. It came in with the fix of `spool_after_timing_restart`.

**Cause.** The spool kept the era of its last join, which was older than all its batches.

**Fix.** A spool that no life has joined with since it was empty notes the first pulse of its batches. It is sent if
the new era has reached that pulse. Merely forgetting the era would have counted old IDs in the new one.

**Cost.** The identity has one more field, and is written up to twice more at a start. If the restart came after such
a life began, and the new IDs have already passed its own, its events are saved as late in the new era. The timing
system's own spool is still refused.

**Test.** `Spooling.ASpoolThatWasEmptyAtARestartOfTimingIsGoodForTheNewIds` and
`ALifeThatNeverJoinedLeavesNoOldIdsToTheNextEra`, in `tests/source/spooling_test.cpp`.
