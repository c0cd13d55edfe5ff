# A spool was refused as from before a restart of timing, though its batches were newer

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** A spool was empty at the restart. The next life spooled 6,000 events and never joined, and the one
after was refused. It came in with the fix of `spool_after_timing_restart`.

**Cause.** The spool kept the era of its last join, which was older than all its batches.

**Failed attempt.** A spool that no life had joined with since it was empty noted its first pulse, and was sent if the
new era had reached that pulse. That [counted old events in a new run](old-spool-enters-new-era.md), and was undone.

**Fix.** A spool that is opened empty forgets its era. Until a life joins with its batches, [their age
decides](spool_after_timing_restart.md).

**Cost.** One more write of the spool's identity in each life.

**Test.** `Spooling.ASpoolThatWasEmptyAtARestartIsGoodForTheNewIds`, in `tests/source/spooling_test.cpp`.
