# For some seconds, a restored run was read with its undone late events

**Found by.** An independent test of [the fix for undone entries](reader-takes-undone-entries.md), by a model.

**How it showed.** A finished run gained five late events after a backup, which was then restored under the newer archives. With the archivers paused, the same pulses were played again, with five late events on another pixel.
A recount said `DIFFERENT` in 4 runs of 4, and an export had the undone pixel in 1. In the one run that waited, both were right 12 s later.

**Cause.** A run's record named its late events, its late part and its reductions only by offsets, and those recur after a restore. The run itself was the same in both histories, so nothing made the reader look at the log.
It also kept the files' record in place of the cluster's, if both late parts had the same offset.

**Wrong guess.** That the reader had looked at the log's files, and only too early.

**Fix.** A late part says when each source's last batch was taken. A reader checks that against the entry that it finds, and checks the entries of the late part and of the reductions against the record.
If one differs, it waits until the log contradicts it or its archiver sets it aside, and refuses after 30 s. It reads the files' record only if the cluster gives none.

**Cost.** A late part has one more number for each source. If its last entry is deleted, or some late events are not counted yet, the reader looks at the log's files too, and waits up to 5 s for them.

**Tests.** `test_a_restored_run_is_read_with_its_new_late_events_at_once` failed in 16 runs of 20 without the fix. `UndoneNewsTest` has each kind of entry.
