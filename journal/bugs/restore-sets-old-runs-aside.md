# After a restore, both copies of older runs were set aside

Filed as `restore/restore-sets-old-runs-aside`.

**Found by.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** Log and etcd were restored under newer archives, in which the events around the time of the
backup had been deleted. Both keepers set every stream of events aside from entry 0, and the status advised
deleting it.

**Cause.** The first entry compared was a deleted one. Nothing earlier was tried, and with no proof of
agreement everything was taken for another history.

**Fix.** The search goes on below a deleted stretch. What has left the log and no other archiver can give is
kept, since a new history's entries would be with a partner.

**Cost.** None.

**Test.** `RestoreTest.OlderRunsStayWhenTheEventsAroundTheBackupWereDeleted`.
