# A restored log brings back events that newer archives have deleted (open)

**Found by.** Reading the [fix that spares new late events](restored-deletion-takes-new-late-events.md). The test below then showed it.

**How it shows.** A stretch that spans a backup is deleted. After a restore under the newer archives, the part of it that the restored log still has is archived again.
That is its last seconds, with any late events in them, which can then be exported. Nothing is lost, and no count is wrong. The same deletions, given again, should take them.

**Cause.** One mark stands for both sides of the backup, and proves nothing, so it is set aside as far as the log can fill its place. The restore has undone the order too, by its landmark.

**Wrong guess.** We expected any late events to return whose order was undone. Entries that have only lost their events still prove their history, and stay as they are.

**Why it stays.** The archiver would have to tell an old entry from a new one at the same offset. None of these was built:

| way | against |
| --- | --- |
| Keep the mark up to the log's end at the archiver's start. | An archiver that starts late would [swallow new events](restore-hides-new-events.md). |
| Keep it for entries that were received before the order. | A clock that is behind after the restore would delete new events. |
| Keep a checksum of each deleted entry. | Deleted stretches would take room for good. |

**Test.** `test_late_events_that_newer_archives_have_deleted_stay_deleted` is expected to fail.
