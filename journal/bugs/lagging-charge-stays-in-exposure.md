# After a motor had lagged, an exposure had all the charge and only some monitor counts

**Found by** an independent test of reduction, by a model.

**How it showed.** An arm moved for half of a run. A `two_theta` histogram's `exposure` had under half the true monitor counts per µAh, and `counts / exposure.charge_uah` was as much too low.

**Cause.** Leaving out the lagging windows changed each source's live pulses and the monitors' tallies, but not the exposure's own pulses and charge. `normalised()` was right only because the sources then looked as if they had had an outage.

**Fix.** `keep_only_sliced` takes the exposure's own amounts from the ledger too. Pictures and exports both go through it.

**Test.** `test_a_lagging_motor_takes_charge_and_monitor_counts_alike`.
