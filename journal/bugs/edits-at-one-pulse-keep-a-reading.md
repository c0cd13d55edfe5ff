# Two kinds of edit while timing stood left an ended sensor's reading in force

**Found by.** Independent test of readings and edits, by a model.

**How it showed.** A thermometer was removed and added again between runs, and the new one had the old one's last value. And a change of unit
that was planned, and that `timing restart` then brought on, left 2.5 T in force as 2.5 mT.

**Cause.** The root compared the descriptions of two windows, in which two edits at one pulse cancel out. And a restart of timing did not date the changes that it made act at once.

**Fix.** The root also ends each sensor that the newer description lists as a former one. The restart dates its changes, as any order that acts at once does.

**Cost.** None.

**Test.** `test_a_sensor_that_is_replaced_while_timing_stands_has_none_of_the_old_readings` and
`test_a_planned_unit_that_a_restart_of_timing_brings_on_ends_the_last_reading`.
