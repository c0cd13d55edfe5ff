# An archiver that was away during a deletion stopped all sources

Filed as `storage/returning-archiver-stops-archiving`.

**Found by.** An independent test of storage under faults, by a model.

**How it showed.** One archiver was paused while a long run was recorded and deleted. After it went on, the
log filled, and 17.9 M of 80 M further events were saved.

**Cause.** Its stripe index passed the deleted records one at a time, at 2 ms each, and never learnt that the
stream had grown. Meanwhile it said that it worked, so the spare stood down.

**Fix.** A gap is passed in one step, and an index that hears of far more records than it has read searches
again from the stream's end.

**Cost.** None.

**Test.** `StripeIndexTest.AfterAPauseItSkipsWhatWasReleasedAndDeletedMeanwhile`.
