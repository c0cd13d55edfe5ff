# A reader of old windows hung on settings that it had forgotten

Filed as `runs/node-hangs-on-old-settings`.

Also found as `backfill-stalls-on-old-settings`.

**Found by.** Independent test of runs, calibrations and counting, by a model.

**How it showed.** With a calibration table and a dozen changes of settings, a restarted node never caught up,
and a backfill stalled for 12 s at a time.

**Cause.** Newer settings evicted the version whose table was being fetched, so a reader was started to get it
again. The fetch ended first. That reader was left running past the entries wanted next, and while it existed
no other was started.

**Fix.** No such reader starts during a fetch, which has its own copy of the settings.
The test then showed that such a feed also fetched the same table again for every version, so it now keeps its last tables.

**Cost.** None.

**Test.** `TimingFeed.ReadsEachForgottenVersionThoughOneIsForgottenWhileItsTableIsFetched`.
