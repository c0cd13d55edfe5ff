# After a restore, a run's file had the late events of the undone history

**Found by.** An independent test of upgrades and restores, by a model.

**How it showed.** A run gained 500 late events after a backup, so its file was replaced. After the restore the file could not be fetched. With 100 new late events the run stayed `FAILING`, as its file had "more late events by now".
With over 500, the file would have been overwritten, and with it the last copy of the undone ones.

**Cause.** A file's label says which run it is of and how many late events it has. Two histories of one run were compared by those numbers alone.

**Fix.** One file holds another's late events only if its lists begin with the other's. They are compared from the files, so those that a release wrote need no new label. A file of another history stays, and the new one takes the next free name.

**Cost.** A replacement reads both files' late events.

**Test.** `test_late_events_that_a_restore_undid_keep_their_file`.

**Still open.** Until the run gains another late event, the record names the file as it was at the backup, and a fetch gets 410. The file at the path has every event, and the undone ones too. Retention keeps the run, and says so.
`halvard export` writes the right file. `test_a_file_that_was_written_again_after_the_copy_can_be_fetched` is expected to fail. None of these was built:

| way | against |
| --- | --- |
| Serve the file if its label is of this run | It would have events that the cluster does not. |
| Keep each replaced version | It doubles the room of every run that gains a late event. |
| Have an exporter look at every file when it starts, and write those again that have more late events than their records | It would work. It needs a third kind of job, for supplements too, and an exception to the rule that a fuller file is never displaced. |
