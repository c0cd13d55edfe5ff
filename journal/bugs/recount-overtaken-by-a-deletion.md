# A recount that a deletion overtakes blames the late events

**Seen once.** Under a retention of 15 s, `halvard recount` of run 12 failed with "t/a has 0 late events of run 12, but its record has 3".
Nothing was lost or miscounted: the run's totals and late part equalled what the sources had sent, and its file or supplement had those three events.

**Likely cause.** Retention deleted runs 10 and 11 within two seconds of that recount, and run 12 was due next. A recount that began before a deletion takes the events for missing, where it should say that they were deleted.
We did not reproduce it, and the record ends before it could show run 12's deletion.

**Fix.** [The search for late events](unreadable-late-events-pass-for-deleted.md) now tells an entry that has lost its events from one that is missing, and says that the run has been deleted meanwhile.
`DeletionTest.AReadThatADeletionOvertakesSaysSo` pins it.

## It then blamed the archive

**How it showed.** On six hosts whose short runs spanned several files, 17 of 50 refused recounts and exports said "entry 256 of small/bank2 is missing or damaged", though retention had only deleted the run.
On one host the same race gave "is not the piece that was saved".

**Cause.** The deletions are read once, before the events. The first fix had mended one of the half dozen places where a read can meet the gap.

**Fix.** No such place guesses any more. If `recount` or `export` fails and the archives have gained an order for the run since it began, it begins again. It then refuses the run as deleted, or succeeds if it needs none of those events.

**Test.** `test_an_export_that_a_deletion_overtakes_names_it`.
