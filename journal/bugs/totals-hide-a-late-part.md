# A run's histogram and record could hide its late part

**Found by.** A model that compared the promises with the known issues.

**How it showed.** A run's histogram lacked its late events by default, and did not say that there were any. From reading: a running run's record could show no late part just after another gateway had shown one.

**Cause.** Only the record told of late events. For a running run with no sign of any, it did not confirm that its catalogue was fresh.

**Fix.** Each sum of a run has `late_events`, which Python gives too. A CSV file's name and `histogram csv` say when it lacks some. A curve has a note for each such run, and a scan a column. A record always confirms the catalogue, and its `late` is null if it cannot.

**What stays.** A running run's sum has the late events that its frames have told of, so that no live picture waits for the catalogue.

**Cost.** One more round trip to the log for a running run's record and for a finished run's sum, and a wait of 1 s while the catalogue is away.

**Test.** `test_curves_and_scans_say_that_they_leave_late_events_out`, `test_a_saved_late_event_counts_in_its_runs_totals` and `LiveStateTest.ARunningRunHasNoLateEventsOnlyIfTheCatalogueSaysSo`.
