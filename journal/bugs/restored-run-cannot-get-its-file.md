# After a restore, a run's file had the late events of the undone history

**Found by.** An independent test of upgrades and restores, by a model.

**How it showed.** A run gained 500 late events after a backup, so its file was replaced. After the restore the file could not be fetched. With 100 new late events the run stayed `FAILING`, as its file had "more late events by now".
With over 500, the file would have been overwritten, and with it the last copy of the undone ones.

**Cause.** A file's label says which run it is of and how many late events it has. Two histories of one run were compared by those numbers alone.

**Fix.** One file holds another's late events only if its lists begin with the other's. They are compared from the files, so those that a release wrote need no new label. A file of another history stays, and the new one takes the next free name.

**Cost.** A replacement reads both files' late events.

**Test.** `test_late_events_that_a_restore_undid_keep_their_file`.

## The record still named the old file

Until the run gained another late event, a fetch got 410.

**Fix.** An exporter compares the size and time of each run's newest file with its record. If they differ, a job reads the file's label and then the run. Late events only grow, so a file that has more is of an undone history.
It stays, and the run's file is written under the next free name. The same test now frees a job that finds a fuller file in its way, as when the backup is from before the first file.

Serving the old file would give events that the cluster does not have. Keeping each replaced version would double the room of every run that gains a late event.

**Cost.** One `lstat` for each run when an exporter comes on duty, and a short job for each file that someone has changed.

**With newer archives.** An independent test of this fix, by a model, found that no new file came if the newer archives were kept. The job found the undone record in them, preferred its later late part, and left the file.
The cluster is asked after the archives are read, so its late part now wins.

**What stays.** If newer archives have deleted the run's events, no right file can be written. The fetch gets 410, and the old file is at its path.

**Test.** `test_a_file_that_was_written_again_after_the_copy_can_be_fetched`.

## A changed supplement stayed listed

The same independent test saw that once. It could not be fetched, and retention would have kept the run for it.

**Cause.** Only the job that was started for the changed file took its place in the list. If new late events came first, their job added a second supplement, and nobody looked at the first again.

**Fix.** Any supplement takes the place of the one before if it has all of that one's events. That is now judged for each source, by the rule for replacing a file. The sums that were compared before could also drop
a supplement from the list that had the last copy of deleted events.

**Test.** `test_a_supplement_that_was_written_again_after_the_copy_leaves_the_list`.
