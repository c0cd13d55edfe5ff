# Suspicions about disks and deletions

**Found by.** Independent tests of the core, of disks and of the operator's tools, by models, all but the last from reading. Those that were mended were first shown by the tests named here, not on real processes.

| suspicion | outcome | test |
| --- | --- | --- |
| A deletion marks a hole as deleted, where others have late events of a kept run | True, by another way than a term that moves. Partners that had restarted and were still hiding their entries counted as having none. The mark then stood in for the late events. They now count as silent. | `DeletionTest.AHoleIsNotMarkedAsDeletedWhileOthersHideWhatTheyHave` |
| A chunk that cannot be scanned is in no index, so no deletion finds it | True. Its end is unknown, so it now goes once everything from its beginning up to the log is held again, here or by two others. It stays if a loss after it was written off, or if the archiver has nothing else of the stream and no part in it. | `DeletionTest.AChunkThatCannotBeReadGoesOnceItsEntriesAreCopiedAgain` |
| Vanished `.pieces` files are found one by one | True. The first that is missed now has the archiver look for all of the stream's. | `TakingOverTest.OneFileThatHasVanishedHasItLookForAllTheOthers` |
| A stripe's writer that hangs raises no alarm while another works | True. The alarm now goes by the oldest write. | `StripeFilesTest.AWriterThatHangsIsReportedThoughOthersGoOn` |
| A deletion can wait for good | True. At a hole it waited for the log's word, and meanwhile reported neither progress nor a failure. It now leaves the hole to repair after 10 s. | `DeletionTest.OneThatMeetsAHoleEndsThoughTheLogIsSilent` |

Not mended:

- **A term that moves during a deletion.** A holder gives its copy up only after the heir has told all who speak to it. So the deleting archiver would have to lack one holder's word for 10 s, and get the heir's later than the giver's. This was read, and not tried.
- **`cp` over a file that a log node shares.** `cp` writes in place, so it can shorten the log node's copy of pieces that the log has not given up yet. The log has two more, and a read finds the damage.
  No program can keep another from writing to its file. The manual now names `rsync`, which replaces files.
- **An `archive delete` that did not end in 60 s.** It was seen once, at a load of 190, and a direct try did not repeat it. It may have been the wait above.
- **An archiver that did not answer after a restore.** It was seen once, and its cause is not known.
