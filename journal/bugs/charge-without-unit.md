# A charge log with no unit was silently taken as uAh

Filed as `inputs/charge-without-unit`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** Picocoulombs gave 1.08e9 uAh in a second.

**Cause.** The documented default had no test of size, and no note.

**Fix.** Values that no source can give in uAh stop the replay, as does an unknown unit, and `--charge-unit`
settles it. Otherwise the default holds, since ISIS's files need it, and is told.

**Cost.** Microcoulombs with no unit are small enough to pass for uAh, with only the note.

**Test.** `test_a_charge_without_a_unit_needs_one_unless_it_can_be_in_uah`, in
`tests/nexus/test_pulse_reading.py`.
