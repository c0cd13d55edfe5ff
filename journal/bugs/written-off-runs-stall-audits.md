# After a write-off, each run that lost events held later audits up for 10 s

**Found by** Independent test of the fixes to the core, by a model.

**How it showed** Runs that awaited their audits when their events were written off were given up one every 10
s. No count was wrong.

**Cause** A replay was [given up at once](deletion-waits-10-s-a-bank.md) only at a deleted window. The log's
word that an entry is gone did not say whether the next window needed it, so the replay first waited to see
that it stood still.

**Fix** A reader says that an entry is gone only once it has delivered all before it. So the readers of events and of timing
know whether they stand at the loss, and the assembler whether its next window waits for that one. The replay is then given
up at once, and no timer gives one up any more.

**Weighed and dropped** Treating written-off entries as deleted ones. Only the archivers know of write-offs, and an
audit whose events are in no archive was given up without one already.

**Cost** A copy that is restored within those 10 s no longer saves the audit or backfill that was under way.

**Tests** `AReplayer.GivesUpAtOnceAWindowWhoseEventsAreLost`, `GivesUpAtOnceAWindowWhoseTimingIsLost` and
`GivesNothingUpForLostTimingThatItOnlyReadAhead`.
