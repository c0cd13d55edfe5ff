# Deleting one run destroyed another's late events

**Found by.** An independent test of storage and the operator's tools, by a model.

**How it showed.** Late events of run 1 came during run 2. One of their two archives was emptied while the other's host was stopped, and run 2 was deleted then. When that host returned, it gave its copy up, and the status was clean.

**Cause.** A deletion marks the holes within it as deleted, unless others may have those entries. One silent archiver counted as harmless, since it cannot have both copies. But it can have the last. The mark then counted as a copy.
If both copies were lost, the mark hid the loss, and an export left the events out.

**Fix.** In a stream that may have late events, a deletion marks only the holes that it has made. One that a restart interrupted cannot know those, so it also marks the holes that nobody can fill, but only if every archiver has spoken.

At first it never came back to the holes that it left, so they were called lost if any host was away. An independent test of the fix, by a model, found that. It now walks the stream again once all have spoken,
unless it restarts once more before then (`AnInterruptedOneMarksItsHolesOnceEveryArchiverHasSpoken`).

**Cost.** Deleting a run no longer ends the complaint about lost entries of a source's own stream within it. A write-off does.

**Tests.** `DeletionTest.AHoleIsNotMarkedAsDeletedWhileItsLastCopyIsAway` and `LateEventsThatHaveLostBothCopiesAreNotDeletedWithAnotherRun`.

## A restart in the middle still hid a loss

If both copies were lost, and an archiver also restarted during the deletion, it took that hole for one of its own.

**Fix.** An archiver saves each hole in its list of deletions before it removes the chunk, and after a restart marks only those. If the disk is too full for that, it removes the chunk first.
A crash just then makes deleted entries seem lost, which a partner or a write-off mends.

Saving what was held when the deletion began would have been cheaper, but would have hidden a loss during the restart.

**Cost.** One more write of the list for each chunk of a source's own stream that goes. The list has one more field.

**What stays.** A deletion that an earlier release left unfinished has no such notes, and is finished by the rule above.

**Test.** `DeletionTest.AnInterruptedOneMarksItsOwnHolesAndNoLoss`.
