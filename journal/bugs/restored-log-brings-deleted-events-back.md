# A restored log brought back events that newer archives had deleted

**Found by.** Reading the [fix that spares new late events](restored-deletion-takes-new-late-events.md). The test below then showed it.

**How it shows.** A stretch that spans a backup is deleted. After a restore under the newer archives, the part of it that the restored log still has is archived again.
That is its last seconds, with any late events in them, which can then be exported. Nothing is lost, and no count is wrong. The same deletions, given again, should take them.

**Cause.** One mark stands for both sides of the backup, and proves nothing, so it is set aside as far as the log can fill its place. The restore has undone the order too, by its landmark.

**Wrong guess.** We expected any late events to return whose order was undone. Entries that have only lost their events still prove their history, and stay as they are.

**Fix.** An archiver keeps a checksum of each batch of late events that it deletes, and takes the events out of any entry that has one of those checksums. A new entry at the same offset has another, so no landmark is needed.

**Weighed and dropped.**

| way | against |
| --- | --- |
| Keep the mark up to the log's end at the archiver's start. | An archiver that starts late would [swallow new events](restore-hides-new-events.md). |
| Keep it for entries that were received before the order. | A clock that is behind after the restore would delete new events. |
| Keep a checksum of each deleted entry. | Deleted stretches would take room for good. |
| Let a mark prove its history by a few checksums, and keep it. | The restored cluster may still have to count those seconds, and would find them gone. |

**Cost.** The list of deletions has one more field, of up to 37 kB.

**What stays.** Only the last 2,048 to 4,096 batches are remembered, by the archivers that held them, and none that an earlier release deleted. The other events of those seconds are archived again too.
They take room until they are deleted again, but no command gives them, since they are of a deleted run or of none.

**Test.** `test_late_events_that_newer_archives_have_deleted_stay_deleted`. `RestoreTest.OpenBugDeletedEventsThatTheRestoredLogHasTakeNoRoomAgain` shows what stays.

## Three more ways back

| found by | cause | fix |
| --- | --- | --- |
| An independent test of the fixes to restores, by a model, from reading | A batch that was deleted before it reached the archive left no checksum. | The checksum is now of the entry's place and head, which says when it was taken. It is also kept when an entry goes that has no events left. |
| The simulation of that | The checksums were not looked at if the restore had undone every order. | They are. |
| A review of the changed test, by a model | An export took the batch from the restored log until the archives had its entry again. The test had been made to wait for that. | A reader heeds the checksums too. The test exports before and after that wait, and with the entry in the log alone. |

`RestoreTest.LateEventsThatWereDeletedBeforeTheyWereArchivedStayDeleted` fails without either of the first two. We had feared that such a batch could count twice, but these checksums play no part in judging repeats.
