# Suspicions about disks and deletions

**Found by.** Independent tests of the core, of disks and of the operator's tools, by models, all but the last from reading. Those that were mended were first shown by the tests named here, not on real processes.

| suspicion | outcome | test |
| --- | --- | --- |
| A deletion marks a hole as deleted, where others have late events of a kept run | True, by another way than a term that moves. Partners that had restarted and were still hiding their entries counted as having none. The mark then stood in for the late events. They now count as silent. | `DeletionTest.AHoleIsNotMarkedAsDeletedWhileOthersHideWhatTheyHave` |
| A chunk that cannot be scanned is in no index, so no deletion finds it | True. Its end is unknown, so it now goes once everything from its beginning up to the log is held again, here or by two others. It stays if a loss after it was written off, or if the archiver has nothing else of the stream and no part in it. | `DeletionTest.AChunkThatCannotBeReadGoesOnceItsEntriesAreCopiedAgain` |
| Vanished `.pieces` files are found one by one | True. The first that is missed now has the archiver look for all of the stream's. | `TakingOverTest.OneFileThatHasVanishedHasItLookForAllTheOthers` |
| A stripe's writer that hangs raises no alarm while another works | True. The alarm now goes by the oldest write. | `StripeFilesTest.AWriterThatHangsIsReportedThoughOthersGoOn` |
| A deletion can wait for good | True. At a hole it waited for the log's word, and meanwhile reported neither progress nor a failure. It now leaves the hole to repair after 10 s. | `DeletionTest.OneThatMeetsAHoleEndsThoughTheLogIsSilent` |

Four more were tried later:

- **A term that moves during a deletion** could have made an archiver mark a hole that an heir can fill. That needed it to go by the others' word. It now [marks only the holes that it has saved as its own](deletion-buries-late-events.md#a-restart-in-the-middle-still-hid-a-loss),
  even if all say that they have nothing, as `DeletionTest.AnInterruptedOneMarksItsOwnHolesAndNoLoss` shows. No test moves a term at that moment.
- **`cp` over a file that a log node shares** does harm the log node's copy, since `cp -r` writes in place. In four tries on real processes, a shorter copy was put back during a run, and the workers were then killed.
  Each run was exact, and was recounted from every two of the three archives. `cp -a` and `rsync` replace such a file instead.
- **An `archive delete` that did not end in 60 s** was seen once, at a load of 190. It may have been the wait above. In eight deletions at a load of about 100, each with an archiver killed in its first 0.4 s, the longest took 1.5 s.
- **An archiver that did not answer after a restore** was seen once. After each of eight restores under newer archives, every archiver answered and carried a deletion out.

The causes of the last two are still not known.
