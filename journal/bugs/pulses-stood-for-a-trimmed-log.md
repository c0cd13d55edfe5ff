# A test took six seconds of pulses for a trimmed log

**Found by.** Running the tests of write-offs with one archiver held back at random, by a model.

**How it showed.** In `test_uncounted_timing_that_loses_every_copy_is_written_off`, the run's audit was `equal` and not `impossible`.

**Cause.** The test was wrong. It deleted the chunks after 360 pulses. With a slow archiver the log still had every uncounted entry then, so none was lost, and the audit was right.

**Fix.** It waits until the log has given those entries up. Its twin for banks did, but by a count that could be from before the roots were paused. Both now take the count after the pulses. The assertions are the same.

**Cost.** About 3 s for each of four tests.
