# A reduction mixed a sensor's values in two units

**Found by.** An independent check of clients' records, by a model. Looking for the same mistake showed it in the axis of a sensor that the first description lacks.

**How it showed.** A sensor read 25 K for half a run, and then 25 degC. `--where heat=20:30` took both halves.

**Cause.** A filter has no unit, and an axis that was ordered without one took that of each version of the description anew.

**Fix.** `PastSettings` requires one unit, at all the filter's pulses, of each sensor that an order filters by, slices by or describes. It goes by the run's own description, so a trial unit hides no change.

**Cost.** Such a run is reduced one unit at a time, by `--seconds`.

**Tests.** `tests/e2e/test_reduction_units.py`, whose two tests fail without the fix.
