# A start beside a bridge of f716f8f8 that never signed off began early

**Found by.** A model, as it mended [the same for a bridge that has signed off](order-at-the-present-picks-an-earlier-run.md). It was shown only in simulation.

**How it showed.** Timing stood at pulse 10, and a run was started. The new bridge then said that the present was 40, but the run had begun at 10.

**Cause.** That release's bridge never said that it declares late, and answers no question about the present.

**Fix.** A start now waits beside any such bridge. One that still runs answers by closing its next pulse, and the run begins there, as it did in that release. A dead one closes none, so the run stays queued until its successor has caught up.

**Wrong guess.** That a dead one cannot be told from one that runs. Its connection cannot tell, since that may outlast its machine, but its pulses do.

**Cost.** Beside a running bridge of that release with the beam off, a start takes 5 s, and is queued until the next pulse.

**Test.** `LateTiming.AStartWaitsForTheSuccessorOfAnEarlierBridgeThatNeverSignedOff` and `AStartWaitsOnlyForTheNextPulseOfAnEarlierBridgeThatStillRuns`.
