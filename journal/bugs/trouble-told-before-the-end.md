# Python's `trouble()` told of a failure that `flush()` did not yet raise

**Found by.** `test_an_idle_source_that_is_displaced_says_so`, which failed once on a busy machine.

**How it showed.** Straight after `trouble()` said that another source had connected, `flush()` passed, in 22 of 60 tries.

**Cause.** `halvard send` told of the failure in a status line, up to 20 ms before its last line ended the source.

**Fix.** Only the last line tells of a failure.

**Test.** The same one, which now looks at once, ten times.
