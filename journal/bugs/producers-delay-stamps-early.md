# Beside the bridge, readings are early by the producers' delay

This was open until readings were [saved first and placed afterwards](../placing-readings.md). Such a reading is now marked with its range, or is
exact with `shares_timing_clock`. The rest of this entry is from before that.

**Found by.** An independent test of the bridge, by a model.

**How it showed.** Each ev44 reached Kafka 0.5 s after its pulse. All 30 readings of a library sensor were 0.48 to 0.50 s early, in complete frames.

**Cause.** The bridge tells the library how old each pulse is. It measures the time since it first read of the pulse, and lets its wall clock raise
that only to `disorder_ms` and 50 ms. What passed before the first read is not seen.

**Why it is not fixed.** A producer that sends each pulse 0.5 s late, and a prompt one whose pulse times are 0.5 s behind, put the same bytes into Kafka
at the same moments. The second is stamped rightly, and any rule that mends the first makes it late by as much. These were weighed, and none was built:

- Believing the wall clock up to twice `disorder_ms` makes readings late by up to `disorder_ms` beside a clock that is behind.
- Kafka's timestamp can show that the producer's host agrees with the bridge's. Pulse times come from the timing system's clock, of which it says nothing.
- The time from Kafka's timestamp to the first read would show the linger of Kafka's own client, but looks the same as a producer's host whose clock is behind.

Only the operator knows whether the clocks agree. Readings that come through Kafka, or give their own pulse, are right.

**Test.** `test_a_sensor_keeps_its_pulses_though_producers_linger`, which is expected to fail.
