# A run whose first events were deleted was listed as kept while it went on

**Found by.** A lead from a review of restores, by a model. It was then reproduced with real processes.

**How it showed.** A cluster was copied in mid-run. The run was finished and deleted, and the copy was restored beside the newer archives. The run went on, and
`run list` showed its events as `kept`. Nothing more was lost: its totals were exact, its audit equal, and its new events archived. But it could not be recounted, which the list showed only once it had finished.

**Cause.** The archivers noted a deletion only in the record of a finished run, since only that has the pulses which tell the run from an undone one with its number.
And the gateways showed no notes of an unfinished run, so a run whose first events had gone to free full disks was listed as kept too.

**Fix.** While a deletion's run is unfinished, the catalogue's archivers follow the frames' heads, and take its pulses from there once it has begun.
The gateways show the notes of every run.

**Cost.** A question about an unfinished run may read the catalogue. It waits a second at most for that, and then goes without the notes,
so that a run can be watched while no archiver answers.

**Tests.** `test_a_run_with_deleted_events_is_not_listed_as_kept_while_it_goes_on` and `CatalogueTest.TheArchiversDeletionsAreNotedOnceTheirRunsPulsesAreKnown`.
