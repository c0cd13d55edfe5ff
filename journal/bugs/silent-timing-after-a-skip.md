# Timing that crashed after a skipped ID went unreported

Filed as `history/silent-timing-after-a-skip`.

**Found by.** Independent check of clients' histories under faults, by a model.

**How it showed.** Timing closed an ID without declaring it, and crashed. There was no frame, and no problem
in the state or the status.

**Cause.** The root expected a next window only after one that had pulses.

**Fix.** It expects one after any window, unless timing has signed off. After a skipped stretch it first waits
as long as the stretch lasts, up to 2 s, since timing may close it ahead of its time.

**Cost.** Timing that stays connected and closes nothing for over 2 s is now called silent after a skip too.

**Test.** `test_timing_that_falls_silent_after_a_skipped_id_is_reported` in `tests/e2e/test_skipped_ids.py`.
