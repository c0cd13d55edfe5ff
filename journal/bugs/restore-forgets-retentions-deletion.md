# After a restore, a run that retention had deleted was listed as kept

**Found by.** An independent test of upgrades and restores, by a model.

**How it showed.** A run was under way in a backup, and then finished and expired. After a restore under the newer archives it was listed as kept, its recount failed, and its exporter tried for ever.

**Cause.** [The fix for deletions by hand](restore-lists-deleted-run-as-kept.md) gives a second order, for the run's first pulse, with a landmark there. Retention gave both orders the landmark of the run's end, so the restore undid both.

**Fix.** `landmark_pulse` says where an order's landmark lies, and both callers use it. Only the orders for stretches between runs still share one, since they may be thousands and no list shows them.

**Cost.** One or two more reads of the timing stream for each run that expires.

**Test.** `test_a_run_that_retention_deleted_after_the_copy_is_not_listed_as_kept`.
