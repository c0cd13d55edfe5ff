# `--period` vetoed every pulse that `period_log` did not list

Filed as `connectors/replay_period_log_of_changes`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A log with an entry for each change of period gave 3 good pulses for 300.

**Cause.** Each entry was given to one pulse. `good_frame_log` and `veto_bits` had the same fault.

**Fix.** A log that does not go pulse by pulse holds each value until the next. Where one does and lacks a
pulse, that pulse is vetoed, with a note.

**Cost.** None.

**Test.** `test_a_log_of_changes_holds_until_the_next` and
`test_pulses_that_a_log_of_good_ones_lacks_are_vetoed`, in `tests/nexus/test_pulse_reading.py`.
