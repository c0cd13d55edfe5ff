# A displaced source said that all was well

Filed as `sources/displaced_says_nothing`.

**Found by.** An independent test of sources, by a model.

**How it showed.** An idle Python source's `trouble()` was empty, and `flush()` returned.

**Cause.** `trouble()` was empty once a life had ended, and `halvard send` saw the failure only at its next batch.

**Fix.** `trouble()` gives the failure, `halvard send` ends as soon as its source fails, and `flush()` raises.

**Cost.** `halvard send` wakes 50 times a second while it has no input.

**Test.** `test_an_idle_source_that_is_displaced_says_so`, in `python/tests/test_source.py`.
