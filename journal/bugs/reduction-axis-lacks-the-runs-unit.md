# A reduction's sensor axis lacked its run's unit

**Found by.** An independent test of the clients, by a model.

**How it showed.** An added sensor was in bar for one run, and in GPa for the next. Their reductions by it had no unit, so a curve added them with no note. If the first description had the sensor, a run in a later unit could not be reduced by it.

**Cause.** `ReductionDesk` parsed the axis with the first description. `PastSettings` filled an empty unit only in a copy, for its check. A `unit` that the order stated was ignored if the first description lacked the sensor.

**Fix.** An order has only the unit that its giver stated, and that is checked at its pulses. The coordinator learns the unit there, and its `Outcome` brings it to the spec in the run's record. Exports take it from that spec.

**Not taken.** The gateway could take the unit from the run's record. That has only each sensor's first unit, which is wrong for `seconds` after a change.

**Cost.** `Outcome` has one more field. A pending reduction shows no unit. One that an earlier release has concluded without a unit keeps none, until it is made again.

**Tests.** `tests/e2e/test_reduction_units.py`.
