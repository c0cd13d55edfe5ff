# A deletion that outlasted a restore took new late events

**Found by.** An independent test of upgrades and restores, by a model, from reading the code. The test below then reproduced it.

**How it showed.** A finished run gained late events after a backup, and was deleted. The backup was restored under the newer archives, and other late events came. The archivers dropped those at once, though no file had them.

**Cause.** The order's landmark lay at the run's end, which the restore kept. But its bound for late events named offsets and watermarks of the undone history, and those recur.

**Fix.** The orders for a run's pulses now spare all late events. If there are any to take, a further order takes them, with the latest landmark there is, so the restore undoes it.

Lowering the bound when an archiver sets entries aside was rejected, since its partners would send the old order back.

**Wrong guess.** The first form of the test passed without the fix. It exported from the running cluster, whose log still had the events. It now reads the archives alone.

**Cost.** A third order for a run with late events. Orders that an earlier release gave keep their bounds.

**Test.** `test_a_deletion_that_outlasts_a_restore_spares_the_new_late_events`.
