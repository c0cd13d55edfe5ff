# Deleting a run that was still finishing destroyed its backfills

**Found by.** An independent check of clients' records against the promises, by a model.

**How it showed.** `archive delete` was given for a stopped run with twelve backfills to do, on empty disks. After 5 s
it deleted nearly all the events. Ten spectra ended with 240,000 of 120,240,000 events, and the command exited 1.

**Cause.** Any run that was not audited within 5 s was taken for one that had filled the disks, whose counted events
must go first.

**Fix.** The command waits for the audit. Events go earlier only if an archiver says that it is full, and never while
the run has a backfill to do, unless the run is stuck and `--abandon-backfills` is given. After 30 s without progress it
says what the run waits for.

**Cost.** One more field in `DeleteReply`. A backfill that takes over 30 s makes the command end with nothing deleted.

**Test.** `test_a_deletion_waits_for_the_backfills_of_a_run_that_is_finishing`, and for the option
`test_a_backfill_that_full_disks_hold_up_is_abandoned_while_later_runs_come_and_go`.
