# After a write-off, each run that lost events holds later audits up for 10 s (open)

**Found by** Independent test of the fixes to the core, by a model.

**How it showed** Runs that awaited their audits when their events were written off were given up one every 10
s. No count was wrong.

**Cause** A replay is [given up at once](deletion-waits-10-s-a-bank.md) only at a deleted window. The log's
word that an entry is gone does not say whether the next window needs it, so the replay first waits to see
that it stands still.

**Fix** None was tried.

**Cost** Nothing.

**Test** `AReplayer.OpenBugGivesUpAtOnceAWindowWhoseEventsAreLost`, which is expected to fail.
