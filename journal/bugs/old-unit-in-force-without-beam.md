# 300 K stayed in force as 300 mK, if the unit changed while timing stood

**Found by.** Independent test of recent changes to edits and sensors, by a model.

**How it showed.** Timing stood at 612, a sensor sent 300 for pulse 618, and its unit was changed from 612 on.
`in_force` kept the 300.

**Cause.** Readings were judged by their pulses alone.

**Fix.** The description notes when a sensor was ordered to end or to change its unit at once. A reading that was
saved before then is listed in its frame, but is never in force. Exports use the same two times.

**Cost.** `FormerSensor` and `Coverage` each gain a last field. If different hosts' ingests saved the reading and
the order, their clocks must agree to better than the time between the two. An export no longer opens with such a
reading from before its run, as it does not when timing goes on.

**Test.** `test_a_reading_from_before_a_new_unit_is_not_in_force_though_timing_stood` in
`tests/e2e/test_sensor_changes.py`.

**Ended.** One host's clock that was set back between the two did the same harm. A reading now [names its sensor's generation](../sensor-generations.md),
so no clocks are compared, and `test_a_reading_from_before_a_new_unit_is_not_in_force_though_the_clock_went_back` passes.
