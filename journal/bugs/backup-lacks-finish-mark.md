# A live backup could lack the mark of a finished run

**Found by.** A lead of an independent test of storage under faults, by a model, which saw the missing file.
An independent test of the operator's procedures, by a model, then showed it.

**How it showed.** Recount of such a backup said that there was no such finished run.

**Cause.** A run's totals were found only by its mark, and `rsync` lists the marks before it copies the
streams.

**Fix.** Without a mark, the run's record in the catalogue says where they are.

**Cost.** None.

**Test.** `test_a_backup_that_lacks_the_mark_of_a_finished_run_still_gives_it`, in
`tests/e2e/test_restores.py`.
