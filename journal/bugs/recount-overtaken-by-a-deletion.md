# A recount that a deletion overtakes blames the late events

**Seen once.** Under a retention of 15 s, `halvard recount` of run 12 failed with "t/a has 0 late events of run 12, but its record has 3".
Nothing was lost or miscounted: the run's totals and late part equalled what the sources had sent, and its file or supplement had those three events.

**Likely cause.** Retention deleted runs 10 and 11 within two seconds of that recount, and run 12 was due next. A recount that began before a deletion takes the events for missing, where it should say that they were deleted.
We did not reproduce it, and the record ends before it could show run 12's deletion.

**Fix.** [The search for late events](unreadable-late-events-pass-for-deleted.md) now tells an entry that has lost its events from one that is missing, and says that the run has been deleted meanwhile.
`DeletionTest.AReadThatADeletionOvertakesSaysSo` pins it.
