# A recount of a kept run began in the entries of a deleted one

**Seen.** On four hosts with terms of 128 entries, we deleted 25 of 44 short runs at random, and recounted the others meanwhile. Five recounts failed, saying that an entry was
"missing or damaged". So did a recount and an export afterwards, when nothing else was going on. Nothing was lost, and a second try passed.
The entries were deleted ones, and lay up to 1,000 pulses before the run.

**Cause.** A recount asks the archivers for their last entry before the run. So that a silent host costs nothing, it trusts the first answer from one that also holds the next entry.
An archiver whose copy ended in a deletion's mark named the mark's *first* entry. It held the next, since the mark stands for that too, so the answer passed for exact.
Long runs could always do this once their terms were handed on. [Joining short deletions](../what-stays-for-good.md) made such marks common.

**Fix.** It names the mark's last entry. The same false answer came for a chunk that was removed after the reader had listed it, so a chunk that lies wholly before the pulse is now
judged by its listing alone. Two more such trials, with terms of 64, had no failure.

**Tests.** `RemainsTest.ACopyThatEndsInDeletedEntriesSaysThatAllOfThemAreBeforeALaterPulse` and `RemainsTest.AReaderPassesOverAChunkThatWasDeletedSinceItsListing`.
