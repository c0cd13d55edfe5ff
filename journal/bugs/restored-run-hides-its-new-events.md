# An expired run that goes on after a restore hides its new events

**Found by** An independent test of the operator's tools, by a model.

**How it showed** A cluster was backed up during a run, which then finished, got its file and expired. The backup was restored under the newer archives, and the run went on for 360,000 more events.
They were counted and stored, but no file had them. `export` and `reduce` said that the run's events were deleted. `status` and `archive check` reported nothing wrong.

**Cause** The order to delete the run's first pulse outlasts the restore, by design. `add_deletion` and `DeletionNotes` take any deleted pulse for the whole run. Exports, `job_for` and reductions go by those two.

**Fix** A run with an order for its first pulse, and none for the next, has a remainder. `deleted_start_of` finds each source's last deleted entry, and an export has all that follows.
The file names the pulses that lack events, the command says how many are missing, and a replay takes those pulses as not live.
The exporters write that file too, since the deletion's note [now leaves a job open](restored-run-never-finds-its-file.md).

**Not taken** Stopping such a run at the restore. Its deletion is known only once an archiver answers, and events can come before that.

**Cost** Files can have `deleted_pulses`, which may name a few whole pulses too. Loading such a run reads its entries from before the deletion.
A recount or a reduction needs the whole run, so both still refuse it. Retention never deletes the new events, since no file is recounted.

**After 512 later orders** The one for the first pulse was then folded into a summary with the others, which the restore undid whole. The export failed with "has 240 events in the log, but 1440 in the run's totals".
Orders are now [folded only within one writer](../timing-is-the-witness.md#folding) of the timing stream.

**Tests** `test_an_expired_run_that_goes_on_after_a_restore_gives_its_new_events`, `test_large_batches_of_such_a_run_reach_its_file_too` and `test_a_run_that_goes_on_is_exported_though_its_deletion_has_been_folded`.
