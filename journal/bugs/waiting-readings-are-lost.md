# Without a spool, readings that wait for silent timing are lost (open)

**Found by.** Reading the code, during the fix of [a wider loss](timing-restart-drops-held-readings.md).

**How it shows.** Timing falls silent, and a source without a spool is given a reading. If the source is killed, the reading is in
doubt. If an operator closes it within 5 s of the silence, the reading is refused. No frame ever has it, and it was never confirmed.

**Cause.** A reading waits in its source's memory until timing has told of its time.

**Weighed.** Saving it sooner means guessing its pulse, and a wrong one would be in a complete frame for good. Nothing was built.
With a spool, such readings outlast a kill.

**Test.** `test_a_reading_that_waits_for_silent_timing_outlasts_its_source`, which is expected to fail. It passes if timing goes on.
