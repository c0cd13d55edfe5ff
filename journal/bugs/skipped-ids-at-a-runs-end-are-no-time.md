# A few skipped IDs at a run's end add nothing to its seconds

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A run whose first and last 20 IDs were skipped, at 60 Hz, was credited with the first 20 only. The manual counts any stretch under a second.

**Cause.** Skipped IDs are credited with the pulse that follows them, which tells how long the stretch was. At a run's end that pulse is outside the run.

**Open.** The answer is not known when the run ends. With timing standing at the run's end, in skipped IDs, the run finishes and is audited. Whether those IDs
begin a short stretch or a gap depends on what timing sends afterwards, if it ever does. Three ways were worked through, and none was built:

- Hold the last window until the next pulse, or a second's worth of IDs. Timing that stands sends neither, so a run that is stopped then would never finish.
- Count the IDs if they are under a second's worth so far. A run that ends early in an outage then gains time without beam, which is as wrong, and less safe.
- Correct the run when the next pulse comes. A finished run's record, audit and exports would change.

The error is under a second for each run. Counts and charge are right.

**Test.** `test_a_few_skipped_ids_at_a_runs_end_count_as_time`, in `tests/nexus/test_round_trip.py`, is expected to fail.
`test_a_run_that_ends_in_skipped_ids_finishes_while_timing_stands` shows what rules out the first two.
