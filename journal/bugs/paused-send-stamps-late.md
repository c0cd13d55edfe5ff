# A paused `halvard send` stamped queued readings late

**Found by.** It was a lead from work on the stamps of readings. Its test then showed it.

**How it showed.** `halvard send` was stopped for 2 s, and Python gave it a reading as the pause began. The reading was saved 120 pulses late.

**Cause.** A reading without a pulse was stamped when `halvard send` read it from its pipe, and not when it was written. On
waking, the library also closed the pulses of the pause while the reading was still in the pipe. A C++ call that waited for
room in the buffer could be overtaken in the same way.

**Fix.** A line may say when its readings were taken, as `monotonic_ns`, and Python's always do. The library closes no pulses while
the pipe, a waiting call or the queue to its thread holds a batch.

**What has no fix.** A pipe does not record when a line was written. A line with neither a pulse nor that time, written as a pause begins,
looks the same as one written as it ends. It is stamped when it is read.

**Cost.** A watermark that meets such a batch is tried again 5 ms later. Python's `Source` needs a `halvard` that knows the key.

**Test.** `test_a_reading_that_is_given_to_a_paused_send_keeps_its_pulse`, and `Stamps.OfARelayAreThoseOfWhenItWasGivenThem`.
What is left is `test_a_line_without_a_time_that_is_given_to_a_paused_send_keeps_its_pulse`, which is expected to fail.
