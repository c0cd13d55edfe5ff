# `archive delete` fails on disks that something else has filled

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** With the archivers' file systems filled to the last block, deleting a run of 63 MB failed
after 20 s, and said that no keeper answered.

**Cause.** Only chunks wholly inside a run go without needing room, and a small run has none.

**Fix.** The message is mended. The rest needs room that each archiver holds back in a file, which was not
attempted, for lack of time.

**Cost.** None.

**Test.** `DeletionTest.OpenBugARunWithinOneChunkIsDeletedFromAFullDisk`.
