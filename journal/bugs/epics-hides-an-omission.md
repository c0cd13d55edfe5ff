# EPICS hid an omission

**Found by.** An independent test of the clients, by a model.

**How it showed.** A bank sent nothing for half a run, and declared an omission. `RATE` was half the true rate, with no alarm. `GAPS`, `LATE` and `DOUBT` were 0.

**Cause.** `Display` read a run's gaps, losses and late events, but not its `omissions`.

**Fix.** An omission of a detector or a monitor raises the minor alarm that late events raise. One of a sensor does not, since a PV that is not found gives every run such an omission, and takes no event from it.

**Cost.** The alarm is on all counts, whichever source they are of. An omission that left no event out raises it too, since a source need not say how many it left out.

**Test.** `test_totals_of_a_run_with_an_omission_say_so`.
