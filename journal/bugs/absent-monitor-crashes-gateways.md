# Normalising slices by a monitor that a run did not have ended the gateway

**Found by** an independent test of growing an instrument, by a model, before the fault was in any release.

**How it showed.** After a monitor was added, a CSV file of an earlier run's slices by that monitor aborted the gateway. A client then tried the other one.

**Cause.** A request may name any makeup's monitor, but a divisor has only those of its own makeup. The slices' amounts were looked up with `at`.

**Fix.** Such a slice has no divisor, as one that the monitor was away for, and the request gets 409.

**Test.** `test_runs_of_other_banks_and_monitors_are_refused_what_they_cannot_have`.
