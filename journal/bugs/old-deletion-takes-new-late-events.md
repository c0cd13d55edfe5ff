# An earlier release's deletion took late events that came after the upgrade

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A run was deleted under 14da856 or earlier. After the upgrade, 100 late events came for it. They were acknowledged and counted, but `export --only-late` gave none.

**Cause.** Those releases' orders have no bound for late events, and such an order took them whenever they came. So did today's order for a run whose record is lost.

**Fix.** A run's order without a bound takes only the late events that came before it was given. Those releases did not say when that was, so their orders take no more.

**Cost.** Late events that such an order had yet to take, or that a backup brings back, stay until the run is deleted again.

**Test.** `LateDeletionTest.AnOrderWithNeitherBoundNorTimeSparesThem`.
