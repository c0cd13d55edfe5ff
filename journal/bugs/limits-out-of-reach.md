# Masks and calibrations within the stated limits were refused as too large

Filed as `limits/limits-out-of-reach`.

**Found by.** Independent test of the stated limits, by a model.

**How it showed.** A mask of 60,000 pixels and a calibration of 4,194,304 doubles each got 413.

**Cause.** The limits on a request's body were smaller than the JSON of what the other limits allow.

**Fix.** With the right to steer, a command may have 4 MiB and a change of the description 256 MiB. The time to
send one grows with its size.

**Cost.** A gateway holds such a body, and what it is parsed into, until it has been read.

**Test.** `test_the_most_ranges_and_a_large_table_of_whole_doubles_are_taken` in `tests/e2e/test_commands.py`.
