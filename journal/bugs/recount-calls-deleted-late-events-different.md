# A recount called a run different whose late events were deleted

**Found by.** An independent check of clients' records against the promises, by a model.

**How it showed.** All of a run's events came late, and the run was deleted. A recount then said `DIFFERENT`, and saved that over the true verdict. An ordinary run met the same once, when retention deleted it during a recount.

**Cause.** `count_late` dropped the number of late events that `read_late` found to be deleted. Only events that came on time made a recount refuse a deleted run.

**Fix.** It refuses the run if any late event is deleted, and saves no verdict.

**Cost.** An exporter recounts too, so it fails rather than write a whole file of a kept run that lacks late events.
That is open, and known only from reading. It needs late events that went with other pulses, and no deletion of their own run. Deletions have spared those since 14da856, so only data of 8c0f843 can be in that state, and no test has made it.

**Test.** `test_a_recount_does_not_call_a_run_different_whose_late_events_are_deleted`.
