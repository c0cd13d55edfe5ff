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

That was only part of a fix. The table was one entry of 64 MiB in the timing stream, so pulses waited behind it, and the
next window then waited for its node to fetch it and pass it on.

**Second fix.** Ingest saves a table in sections of 1 MiB, one every 30 ms, with pulses between them. Nodes read each as it is saved, and pass it to
their workers. The change is recorded only after the last, and a short rest. A node or worker that missed some gets the table when its window comes, as before.

**Cost.** The largest table acts about 2.5 s later. A change for a pulse that is under a second away is saved at once, and may still make frames late.
A node and each of its workers keep up to 64 MiB of tables that they may not need. Tables and timing records have one more field each; older ones read as one section.
A gateway or an ingest that hangs while it has a large table is given up later.

**Test.** `tests/system/large_table_test.cpp`, where a frame waited 1.16 s without the second fix. It first replaced the timed test on real processes, but an independent check
showed that it was less strict, since computing is free in the simulator. So `test_frames_stay_on_time_while_the_largest_calibration_is_loaded` stays, marked as a race,
and `OpenBugMakesNoFrameLateThoughItsPulseComesSoon` shows what is open. For the first fix,
`Commands.WithATableThatTakesLongToCarryAreSentOnce`, and
`test_python_sends_a_large_table_once_to_a_gateway_that_takes_a_while` in `tests/e2e/test_commands.py`.

The loss of one section is tried by `ALargeCalibrationThatLosesASection`, which restores a copy, and on real processes by
`test_a_calibration_that_has_lost_one_section_is_written_off`. Neither showed a fault.
