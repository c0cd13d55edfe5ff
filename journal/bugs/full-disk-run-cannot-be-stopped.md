# A run that had filled the disk could be neither stopped nor deleted

**Found by.** An independent check of clients' records under faults, by a model.

**How it showed.** A run filled the file system that archive and log share, and nobody acted for about 12 minutes. Timing and frames
then stopped. `run stop` could not write to the log, and `archive delete` said to stop the run first.

**Cause.** The archive's reserve for frames and timing ended at 1.5 GiB free, and the log took events down to 1.25 GiB. So nothing
was archived or trimmed any more, and the log's own reserve went too. A deletion needed a saved stop.

**Fix.** The archive's reserve reaches down to 512 MiB. That only puts the end off, so a deletion no longer needs the stop. If an
archive is full and the log takes no order, it takes the open run's counted events, and says to stop the run and repeat it.

That was not enough on a busy machine, where the archivers had fallen behind and the log itself had filled the disk. Deleted events
could not leave the log, since their entries' heads found no reserve in the archive. Those now need none.

**Weighed and dropped.** Allowing that whenever an archive is full. A mistyped number would then cost the run under way.

**Cost.** Frames and timing may take 1 GiB more of a full disk.

**Tests.** `test_a_run_that_leaves_the_log_no_room_for_its_stop_is_deleted_in_two_steps`,
`ArchiverTest.FramesAreStillArchivedOnADiskThatTheLogHasFilledWithEvents` and `DeletedEventsLeaveALogThatHasTakenTheArchivesReserveToo`.
