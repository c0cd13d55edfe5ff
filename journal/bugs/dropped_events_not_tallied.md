# Events that a full spool dropped were not tallied if it was closed

Filed as `sources/dropped_events_not_tallied`.

**Found by.** An independent test of sources, by a model.

**How it showed.** 1,870,000 events were told `lost`, and the run's `left_out` was 0.

**Cause.** Closing wrote only what fitted, and the declaration came last.

**Fix.** A 64th of the spool, up to 64 KiB, is kept for declarations. Closing joins those that were never sent, and
writes them.

**Failed attempts.** Writing each declaration by itself, as far as they fitted, tallied a seventh in the test's small
spool.

**Cost.** That much less room for batches.

**Test.** `Spooling.WhatItDroppedIsTalliedThoughItWasClosedMeanwhile`, in `tests/source/spooling_test.cpp`.
