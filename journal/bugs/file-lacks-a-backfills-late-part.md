# A run's file lacked the late part of a backfilled histogram

**Found by.** An independent check of clients' records, by a model.

**How it showed.** A run with 12 bursts of late events was stopped 2 s after a backfill. Its automatic file had no late part for that histogram, said nothing of it, and was never written again.

**Cause.** The late counter took 21 s to go over the bursts again, and the export waited for 10 s. It then checked that the late part had all events, but not that each histogram had them. The wait and the check each had their own sum.

**Fix.** Both use `uncounted_late`, so such a job fails and is tried again. The wait ends only after 10 s without progress, which also serves `halvard export`. That command says so if some are left.

**Cost.** Such a file comes later. Files that were written without that part are not written again.

**Test.** `test_a_runs_file_waits_for_the_late_part_of_its_backfills`, which fails without the fix.
