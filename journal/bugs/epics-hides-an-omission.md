# EPICS hides an omission

**Found by.** An independent test of the clients, by a model.

**How it showed.** A bank sent nothing for half a run, and declared an omission. `RATE` was half the true rate, with no alarm. `GAPS`, `LATE` and `DOUBT` were 0.

**Cause.** `Display` reads a run's gaps, losses and late events, but not its `omissions`.

**Fix.** None was tried, for lack of time. `Display::show` could raise the minor alarm that late events raise.

**Test.** `test_totals_of_a_run_with_an_omission_say_so` is expected to fail.
