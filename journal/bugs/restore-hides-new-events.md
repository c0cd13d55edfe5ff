# After a restore, old marks of deletion swallowed a new run

Filed as `restore/restore-hides-new-events`.

**Found by.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** Log and etcd were restored under newer archives, in which the events just after the backup
had been deleted. A new run's 3,002,789 events were never archived, and `archive check` exited 0.

**Cause.** The check of histories took an entry that stands for deleted ones for agreement. So it stayed, and
the archiver went on behind it.

**Fix.** Only compared content proves agreement. The search goes round what either side has deleted or lost,
and whatever is not proven and can be had elsewhere is set aside.

**Cost.** Where it has found another history and cannot tell where that begins, an archiver waits for all
three of the stream's archivers, and says so.

**Test.** `RestoreTest.WhatAnUndoneHistoryDeletedDoesNotStandForNewEvents` and
`ANewRunIsArchivedBeforeTheLogHasPassedAnUndoneDeletion`.
