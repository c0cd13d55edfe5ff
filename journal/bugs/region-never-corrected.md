# A region's counts were never corrected after a minute's silence

Filed as `history/region-never-corrected`.

**Found by** Independent test of the clients' record under faults, by a model.

**How it showed** After a bank was silent for 70 s, 92 windows of a region stayed partial with 0 counts,
though their frames were complete.

**Cause** Regions were updated through the recent windows, which drop a partial window after a minute.

**Fix** A correction of an older window goes straight to each region that lists that window.

**On the way** The test first failed with the fix in place. It had read the history before the simulated log
had delivered the corrections.

**Cost** Nothing.

**Test** `LiveStateTest.ARegionsWindowIsCorrectedAfterItHasLeftMemory`.
