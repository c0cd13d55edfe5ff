# An export's `duration` left an outage of timing out

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Timing skipped 4 s of a run of 6 s, and `duration` was 2 s.

**Cause.** It was [the time of the exposure](export-duration-one-pulse-short.md), which `collection_time` now gives.

**Fix.** It is at least the span from the first pulse to the end of the last, by the lesser of their IDs and their times. A replay takes the former figure from an attribute.

**Test.** `test_an_outage_of_timing_is_in_the_duration_but_is_no_time`.
