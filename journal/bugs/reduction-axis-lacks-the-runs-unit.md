# A reduction's sensor axis lacks its run's unit

**Found by.** An independent test of the clients, by a model.

**How it showed.** An added sensor was in bar for one run, and in GPa for the next. Their reductions by it had no unit, so a curve added them with no note. If the first description has the sensor, a run in a later unit cannot be reduced by it.

**Cause.** `ReductionDesk` parses the axis with the first description. `PastSettings` fills an empty unit only in a copy, for its check.

**Fix.** None yet. Two ways were studied, and neither was built, for lack of time.

- The gateway could take the unit from the run's record. That has only each sensor's first unit, which is wrong for `seconds` after a change.
- The order could leave the unit open. `PastSettings` learns it, and `Outcome` could bring it to the spec in the run's record. The export would have to use that spec instead of the order's.

**Test.** `test_an_axis_has_the_unit_of_its_pulses` is expected to fail.
