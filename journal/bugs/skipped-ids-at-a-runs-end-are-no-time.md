# A few skipped IDs at a run's end add nothing to its seconds

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A run whose first and last 20 IDs were skipped, at 60 Hz, was credited with the first 20 only. The manual counts any stretch under a second.

**Cause.** Skipped IDs are credited with the pulse that follows them, which tells how long the stretch was. At a run's end that pulse is outside the run.

**Open.** No fix was tried. The run's last window would have to wait up to a second for the next pulse, or a finished run be corrected.
The error is under a second for each run. Counts and charge are right.

**Test.** `test_a_few_skipped_ids_at_a_runs_end_count_as_time`, in `tests/nexus/test_round_trip.py`, is expected to fail.
