# A run's omission does not reach a curve of its pulses (open)

**Found by.** An independent test of the clients, by a model.

**How it showed.** A bank closed half of a run's pulses empty, and sent their events after the run. The run's curve had half the rate, with a note. A curve of the same pulses by `pulses=` had no note, nor one of late events.
A scan with `histogram=` had no column `omissions` if it was given a `Run` that had been fetched before the omission.

**Cause.** `RunQuery::find_doubts` takes only the doubts of sensors from a range's runs. With `histogram=`, Python's `scan` does not fetch a given `Run` again.

**Tried.** Nothing, for lack of time.

**Test.** `test_a_curve_of_some_pulses_tells_of_their_runs_omission` is expected to fail.
