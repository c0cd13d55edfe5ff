# A node that could not read the log held a backfill for ever

**Found by.** Independent check of clients' histories under faults, by a model, as a lead.

**How it showed.** In simulation, with the log cut off from one node, a backfill was never done.

**Cause.** Its workers said that they were working for as long as they waited for windows, so no other node was
asked.

**Fix.** A node that has been asked for old windows, and has read none for 20 s, stops saying so.

**Cost.** Such a sum waits about 22 s before it moves on.

**Test.** `ARebuild.ForABackfillMovesOnFromANodeThatCannotReadTheLog`.
