# A few skipped IDs at a run's end add nothing to its seconds

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A run whose first and last 20 IDs were skipped, at 60 Hz, was credited with the first 20 only. The manual counts any stretch under a second.

**Cause.** Skipped IDs are credited with the pulse that follows them, which tells how long the stretch was. At a run's end that pulse is outside the run.

**A wrong guess.** It was first argued that the answer is not known when the run ends. With timing standing at the run's end, in skipped IDs, the run finishes and is audited. Whether those IDs
begin a short stretch or a gap depends on what timing sends afterwards, if it ever does. Three ways were worked through, and none was built:

- Hold the last window until the next pulse, or a second's worth of IDs. Timing that stands sends neither, so a run that is stopped then would never finish.
- Count the IDs if they are under a second's worth so far. A run that ends early in an outage then gains time without beam, which is as wrong, and less safe.
- Correct the run when the next pulse comes. A finished run's record, audit and exports would change.

**Fix.** That argument holds only for IDs that a bare watermark closes. Usually the next pulse closes them, so the timeline already knows
how long the stretch is. It now records the credit on the run's last window, and the exposure and the recount add it. A replay declares a pulse
after such a run, as it does before one. IDs that a bare watermark closes stay a gap that the run lists, which is all that is known of them.

**Test.** `test_a_few_skipped_ids_at_a_runs_end_count_as_time`, in `tests/nexus/test_round_trip.py`, was expected to fail until then.
`test_a_run_that_ends_in_skipped_ids_finishes_while_timing_stands` shows what rules out the first two.
