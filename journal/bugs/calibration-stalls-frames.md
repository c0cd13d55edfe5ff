# Loading a large calibration took over half a minute, and made frames late

Filed as `limits/calibration-stalls-frames`.

**Found by.** Independent test of the stated limits, by a model.

**How it showed.** A calibration of 8,386,816 pixels returned after 34 to 41 s, and made up to 34 frames late,
by up to 1.13 s.

**Cause.** Every wait on its way was that of a small command. Python sent the table to the next gateway after
0.5 s, and a gateway to the next ingest after 0.15 s. An ingest that passed it on took the timing stream over
after 60 ms. The gateway and the workers also copied it.

**Fix.** Each of those waits grows with the table, and the copies are gone. It is now sent once. On a busy
machine the call took 10 s, and five windows were late, by up to 0.51 s.

**What is left.** This is only part of a fix. The table is one entry of 64 MiB in the timing stream, so pulses
wait behind it, and the next window then waits for its node to fetch it. Mending that needs tables saved in
pieces and fetched before their pulse, which is a change of format that was not tried.

**Cost.** A gateway or an ingest that hangs while it has a large table is given up later.

**Test.** `test_frames_stay_on_time_while_the_largest_calibration_is_loaded` is expected to fail. For the rest,
`Commands.WithATableThatTakesLongToCarryAreSentOnce`, and
`test_python_sends_a_large_table_once_to_a_gateway_that_takes_a_while` in `tests/e2e/test_commands.py`.
