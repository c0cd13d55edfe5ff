# `archive delete` failed on disks that something else has filled

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** With the archivers' file systems filled to the last block, deleting a run of 63 MB failed
after 20 s, and said that no keeper answered.

**Cause.** Only chunks wholly inside a run go without needing room, and a small run has none.

**First attempt.** Only the message was mended.

**Fix.** Each archiver holds back room for one chunk in a file that has no name, so that no backup copies it. It gives
that up while it deletes, and takes it again afterwards.

**Cost.** Up to 97 MiB of each archiver's disk. A program that takes every block as soon as it is free can still
take that room first, and the deletion is then tried again each second.

**Test.** `DeletionTest.RunsWithinOneChunkAreDeletedFromADiskThatSomethingElseKeepsFilling`. The earlier test's disk let
no file grow however much was freed, as no real one does. This one's has a fixed size.
