# A recount read entries that a restore had undone

**Found by.** CI, in one run of `test_a_run_that_was_deleted_after_the_copy_is_listed_so_at_once`. A model then repeated it at will by pausing the archivers.

**How it showed.** A cluster was restored under its newer archives, and took a new run 2. `halvard recount` then did one of three things, by how far the archivers had got:

- It refused, since "the archives' run 2 is not the cluster's". That was CI's failure.
- It said that the new run's events were deleted, if the undone run's were.
- It called the run `DIFFERENT`, in 12,046 of 33,768 bins, if only a bank's stream had yet to be set aside. With timing's, the charge differed.

Nothing was lost, and the cluster's own totals were right. An export reads a run in the same way.

**Cause.** An archiver sets undone entries aside one stream at a time, and only once the restored log has gone on. It hides them from the network meanwhile. But commands read this host's archives straight from their files, and preferred those to the log.

**Fix.** A reader compares each archive with the log nodes' files, and ignores it from the entry at which they part. It also ignores a deletion whose landmark is not in the timing stream.
Looking at the log's files is dear, so it does that at once only if an archive has a `set-aside` folder, or the cluster does not list the run that the archives have.

**Weighed and dropped.** Waiting for the archivers. One that is paused or dead would have kept a run from being read that the log has whole.

**Cost.** A command asks the catalogue twice, and a recount no longer counts meanwhile. Archives that are wholly of another history are refused after 30 s, and not at once.

**What stays.** If this host's log nodes lack a stream, they cannot contradict its archive. Other hosts' archivers do so once they have the new entries.

**Tests.** `test_a_run_is_read_from_the_log_until_its_undone_namesake_is_set_aside` and `test_a_run_gets_nothing_from_a_stream_that_is_set_aside_last`.
