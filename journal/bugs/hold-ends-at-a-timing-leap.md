# A hold of 600 s ended after 3 s

Filed as `clients/hold-ends-at-a-timing-leap`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** Timing came back a million pulse IDs higher, and `wait_for_reading(hold=600)` returned.

**Cause** The hold counted each window's span of IDs as time. The window of skipped IDs is shown if a
provisional frame guessed it, or if it has a reading.

**Fix** It counts each window's `seconds`, as a run does. A window that is written off begins the hold anew,
since its readings may be lost.

**On the way** There was a test of leaps, but it left the skipped window out, as the root usually does.

**Cost** Nothing.

**Test** `test_a_shown_window_of_skipped_ids_is_no_time_held` in `python/tests/test_steady_readings.py`.
