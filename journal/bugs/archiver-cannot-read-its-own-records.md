# With one archiver away, its restarted partner never archived again

Filed as `storage/archiver-cannot-read-its-own-records`.

**Found by.** An independent test of storage under faults, by a model.

**How it showed.** On archives over 80% full, one keeper of a source's records went away and the other
restarted. Saving stopped, and the status offered a write-off of about 2,000 pieces that were not lost.

**Cause.** The stripe index needed trimmed records. Its reader left out its own process's archive, which had
the only copy within reach.

**Fix.** Only the reader that fills an archive leaves that archive out.

**Cost.** None.

**Test.** `Unarchived.ARestartedArchiverFindsTheRecordsOnItsOwnDisk`.
