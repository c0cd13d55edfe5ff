# An expired run that goes on after a restore hides its new events

**Found by** An independent test of the operator's tools, by a model.

**How it showed** A cluster was backed up during a run, which then finished, got its file and expired. The backup was restored under the newer archives, and the run went on for 360,000 more events.
They were counted and stored, but no file had them. `export` and `reduce` said that the run's events were deleted. `status` and `archive check` reported nothing wrong.

**Cause** The order to delete the run's first pulse outlasts the restore, by design. `add_deletion` and `DeletionNotes` take any deleted pulse for the whole run. Exports, `job_for` and reductions go by those two.

**What is open** All of it. Until it is fixed, stop a restored run that `run list` calls deleted before the sources start.

Two fixes were weighed by reading the code. Neither was built.

- Export the pulses that remain. The file must then state which pulses it lacks, and the recount and retention's check of the file must allow for them. Dropping the refusal in `export_partial` does none of that.
- Stop such a run at the restore. Its deletion is known only once an archiver answers, and events can come before that.

**Test** `test_an_expired_run_that_goes_on_after_a_restore_gives_its_new_events`, which is expected to fail.
