# A recount called a run different whose late events were deleted

**Found by.** An independent check of clients' records against the promises, by a model.

**How it showed.** All of a run's events came late, and the run was deleted. A recount then said `DIFFERENT`, and saved that over the true verdict. An ordinary run met the same once, when retention deleted it during a recount.

**Cause.** `count_late` dropped the number of late events that `read_late` found to be deleted. Only events that came on time made a recount refuse a deleted run.

**Fix.** It refuses the run if any late event is deleted, and saves no verdict.

**A fault of that fix.** An exporter recounts too, so it then failed to write the file of a kept run that lacks late events. Only the release 8c0f843 left such runs, since it deleted late events with the pulses among which they came.
Now the file is written with no verdict. `test_a_kept_run_gets_its_file_though_a_release_deleted_its_late_events` shows it on that release's data.

**Cost.** Retention never deletes such a run, since it is not recounted.

**Test.** `test_a_recount_does_not_call_a_run_different_whose_late_events_are_deleted`.
