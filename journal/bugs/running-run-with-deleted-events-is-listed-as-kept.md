# A run whose first events are deleted is listed as kept while it goes on (open)

**Found by.** A lead from a review of restores, by a model. It was then reproduced with real processes.

**How it showed.** A cluster was copied in mid-run. The run was finished and deleted, and the copy was restored beside the newer archives. The run went on, and
`run list` showed its events as `kept`. Nothing more was lost: its totals were exact, its audit equal, and its new events archived. But it could not be recounted, which the list showed only once it had finished.

**Cause.** The archivers note a deletion only in the record of a finished run, since only that has the pulses which tell the run from an undone one with its number.

**Not tried.** They would have to follow the frames for the plans of runs under way.

**Test.** `test_a_run_with_deleted_events_is_not_listed_as_kept_while_it_goes_on`, which is expected to fail.
