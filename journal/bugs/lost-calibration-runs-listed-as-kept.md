# Runs that were counted under a lost calibration were listed as kept

**Found by** Independent test of the operator's tools, by a model.

**How it showed** Both archives of the timing stream were lost, and with them a calibration's table. The nodes
still held the table, so a later run was counted. `archive check` and the write-off did not name it, and `run
list` showed it as kept, but `recount` and `export` refused it.

**Cause** The harmed runs were found only by the pulses that the lost entries told about. A table is saved
once, and every later window that names it needs that entry.

**Fix** The check reads on from each hole until nothing in force or planned needs it, and names the runs of
those windows. A write-off looks again once it has replaced the settings, for a run that began meanwhile.

**On the way** The run itself cannot be recounted, since its table is gone. Looking only at each run's first
and last window would be quicker, but misses a planned table that came and went within a run.

**Cost** After such a loss, each `archive check` reads the timing stream from the loss to the write-off.

**Test** `test_a_run_that_was_counted_under_a_lost_calibration_is_listed_as_lost`.
