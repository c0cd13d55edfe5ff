# For some seconds, a restored run is read with its undone late events (open)

**Found by.** An independent test of [the fix for undone entries](reader-takes-undone-entries.md), by a model.

**How it showed.** A finished run gained five late events after a backup, which was then restored under the newer archives. With the archivers paused, the same pulses were played again, with five late events on another pixel.
A recount said `DIFFERENT` in 4 runs of 4, and an export had the undone pixel in 1. In the one run that waited, both were right 12 s later.

**Cause.** Not proven. The log's files probably do not yet show the new entries as committed. So `find_contradiction` finds none, and the archives' entries at the same offsets are read.

**Fix.** None was tried.

**Test.** `test_a_restored_run_is_read_with_its_new_late_events_at_once` is expected to fail. The bug is a race that ends by itself, so the test may pass. It showed the bug in 12 runs of 20.
