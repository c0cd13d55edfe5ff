# A deleted run that goes on after a restore was filed without its new events

**Found by** an independent test of the fix for restored runs, by a model.

**How it showed** All archivers were paused from the restore until 10 s after the run's stop. The timing stream had gained fewer entries than the restore undid.
The run's automatic file had no events, said that they were deleted, and was never written again. `halvard export` gave them once the archivers were back.

**Cause** By reading: the job falls back to this host's files. `deletions_for` calls an order undone only if another entry stands at its landmark, and the log has not come so far.
So the order for the whole run counts, the run has no [remainder](restored-run-hides-its-new-events.md), and `job_for` takes the file as final.

**Fix** An order counts only if the timing stream has come to its landmark. Any true order for a run's pulses has one at or before the run's last window, which the reader needs anyway.
It is part of [one rule for restores](../timing-is-the-witness.md).

**Cost** An order for late events that was given in the last second may be left out until the timing stream's files catch up. That can only make a read refuse.

**Test** `test_a_deleted_run_that_is_stopped_without_archivers_gets_its_new_events`.
