# EPICS showed a run's total without its late part

**Found by** Review of the code, by a model.

**How it showed** `COUNTS` and the other totals had no alarm, and no PV told of late events.

**Cause** The display never read the run's late tallies.

**Fix** `LATE` gives their number. The totals have a minor alarm unless that is known to be 0, so a panel or an archiver that reads only a total shows it too.

**Cost** None.

**Test** `test_totals_that_lack_late_events_say_so`.
