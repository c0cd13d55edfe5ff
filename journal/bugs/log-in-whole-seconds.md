# A log's whole seconds were read as nanoseconds

Filed as `inputs/log-in-whole-seconds`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A `pause` at the integers 0, 2 and 4 paused nothing.

**Cause.** Integers with no unit were taken for nanoseconds. A pause log whose times could not be read was
passed over with a note.

**Fix.** They are nanoseconds only if they count from 1970. Otherwise a log that is needed stops the replay
until `--log-time-unit` is given.

**Cost.** Nanoseconds from a run's start, with no unit, need the option too.

**Test.** `test_a_pause_whose_times_are_in_doubt_names_the_option`, in `tests/nexus/test_pulse_reading.py`.
