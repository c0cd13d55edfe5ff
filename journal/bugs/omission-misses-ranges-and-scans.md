# A run's omission did not reach a curve of its pulses

**Found by.** An independent test of the clients, by a model.

**How it showed.** A bank closed half of a run's pulses empty, and sent their events after the run. The run's curve had half the rate, with a note. A curve of the same pulses by `pulses=` had no note, nor one of late events.
A scan with `histogram=` had no column `omissions` if it was given a `Run` that had been fetched before the omission.

**Cause.** `RunQuery::find_doubts` took only the doubts of sensors from a range's runs. With `histogram=`, Python's `scan` did not fetch a given `Run` again.

**Fix.** A `Shortfall` holds a run's late events and omitting sources, for whole runs and ranges alike. A curve or CSV file of windows has those of each run that it touches, and says so if a record cannot be had. `scan` fetches every given `Run` again.

**Cost.** The note is of the whole run, since an omission names no pulses. Such a download now asks the catalogue, and waits up to 8 s for it, so that a slow one gives no note. A scan makes one more request for each `Run`.
A live plot of the newest pulses has no such note, since watching must not depend on the catalogue. The page lists the run's omissions and late events with the run.

**Tests.** `test_a_range_of_pulses_and_a_scan_of_an_old_record_tell_of_an_omission` and `test_a_range_of_pulses_tells_of_its_runs_late_events`.
