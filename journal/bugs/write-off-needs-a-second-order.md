# A write-off said that runs would finish, and one did not

**Found by.** `test_a_run_finishes_once_a_lost_calibration_is_written_off`, with its event loops held back at random. Its log was then full at the end, and gave up more timing than the test meant it to.

**How it showed.** Both uncounted timing and a calibration were lost. `archive write-off` succeeded, but a run that came after the lost timing went on waiting.

**Cause.** The command looks for windows that lack a table among those that are published. The windows after lost timing are published only once that timing is written off.

**Fix.** After its first orders, it waits for the frames up to the pulse at which it cleared the table, and looks again.

**Test.** `test_one_write_off_covers_uncounted_timing_and_the_calibration_after_it`, in `tests/e2e/test_saved_stays_saved.py`.
