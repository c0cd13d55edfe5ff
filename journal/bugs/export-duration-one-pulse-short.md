# An export's duration lacked its last pulse

Filed as `beamline/export-duration-one-pulse-short`.

**How it showed.** A run of 1 s at 10 Hz had a `duration` of 0.9 s, so its rate was 11% too high.

**Cause.** It was the time from the first pulse to the last.

**Fix.** It is the `seconds` of the run's record. Adding one period would have left two rules, which differ after an outage of timing
or a leap of its clock. `end_time` stays the time of the last pulse, as in the record.

**Test.** `test_a_saved_late_event_counts_in_its_runs_totals` compares the two.
