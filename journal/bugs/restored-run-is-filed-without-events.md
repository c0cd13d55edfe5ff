# A deleted run that goes on after a restore may be filed without its new events

**Found by** an independent test of the fix for restored runs, by a model.

**How it showed** All archivers were paused from the restore until 10 s after the run's stop. The timing stream had gained fewer entries than the restore undid.
The run's automatic file had no events, said that they were deleted, and was never written again. `halvard export` gave them once the archivers were back.

**Cause** By reading: the job falls back to this host's files. `deletions_for` calls an order undone only if another entry stands at its landmark, and the log has not come so far.
So the order for the whole run counts, the run has no [remainder](restored-run-hides-its-new-events.md), and `job_for` takes the file as final.

**What is open** All of it. No fix was tried, for lack of time. An order could also count as undone if the log contradicts the archive before its landmark.

**Test** `test_a_deleted_run_that_is_stopped_without_archivers_gets_its_new_events`, which is expected to fail.
