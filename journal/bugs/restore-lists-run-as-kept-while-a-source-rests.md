# After a restore, a deleted run was listed as kept until every source had sent something

**Found by.** A lead from an independent test of the fixes to deletions, by a model. The test below then showed it.

**How it showed.** A run had finished before a backup, and was deleted after it. After a restore under the newer archives, `run list` said for good that it was kept.

**Cause.** The archivers give a run its note of deletion. They waited until all of the instrument's streams were compared with the log, and a stream is not until it goes on. Every earlier test played all sources.
While timing stood still, they did not check the earlier orders either, since the latest one's landmark lay beyond the log's end.

**Fix.** An order whose landmark the log has is of its history, whatever the other streams do, so its run gets the note at once. While the latest landmark is out of reach, the earlier ones are checked.

**Cost.** The note makes the list of runs go on. So if an old log is started by mistake, the newer records of runs are set aside even though no source was started.

**Test.** `test_a_run_that_was_deleted_after_the_copy_is_listed_so_at_once`.
