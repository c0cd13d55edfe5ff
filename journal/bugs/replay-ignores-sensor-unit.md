# A replay turned 300 mK into 300 K

Filed as `inputs/replay-ignores-sensor-unit`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A log in mK went unchanged to a sensor in K.

**Cause.** Logs were matched by name alone.

**Fix.** Common units are converted, and any other difference stops the replay.

**Cost.** Two spellings of an uncommon unit must be made the same in the description.

**Test.** `test_readings_come_in_their_sensors_unit` and `test_a_log_in_a_unit_of_something_else_is_refused`,
in `tests/nexus/test_fit.py`.
