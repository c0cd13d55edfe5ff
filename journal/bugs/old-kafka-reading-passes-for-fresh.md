# A day-old Kafka reading passed for fresh

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**How it showed** It was in force with an age of 2.6 s, under `stale_after_s = 30`.

**Cause** Ages count from the pulse that lists a reading, and an old or restated one gets the first open pulse.

**Fix** Each value states its age by the pulses' clock, as [the EPICS bridge's](steady-pv-goes-stale.md) do. The root decides whether it is stale.

**On the way** Marking it `late` would age it too. But a motor at rest since before the first pulse is in no wrong window, and would mark every later run.

**Cost** A probe whose own clock is slow seems that much older.

**Test** `Readings.KeepTheirAgeWhenTheyAreFirstGivenAndGivenAgain`, and `test_a_first_bridge_takes_up_the_standing_mask_and_no_old_run_or_dead_probe`.
