# Only a run's record told of its omissions

**Found by.** A review of [the omission for events that were shut out](shut-out-events-leave-their-run-clean.md), by a model.

**How it showed.** A run's record said that a bank's rate was too low. Its curves, its CSV files and its row in a scan said nothing.

**Cause.** They took only the number of late events from the record.

**Fix.** A curve or a histogram's CSV file gets a note for each source with an omission that it counts or divides by. A scan has the column `omissions`.

**Failed attempt.** A CSV file first showed a sensor's doubt at the end of its name, which hid the `partial` that `halvard histogram csv` looks for there. That doubt is a note now.

**What stays.** A picture's header has no omissions. The page shows them with the run.

**Cost.** None.

**Test.** `test_a_runs_curve_csv_and_scan_tell_of_events_that_were_shut_out`.
