# A start beside a bridge of f716f8f8 that never signed off begins early (open)

**Found by.** A model, as it mended [the same for a bridge that has signed off](order-at-the-present-picks-an-earlier-run.md). It was shown only in simulation.

**How it showed.** Timing stood at pulse 10, and a run was started. The new bridge then said that the present was 40, but the run had begun at 10.

**Cause.** That release's bridge never said that it declares late, and answers no question about the present.

**Fix.** None was tried. A dead one cannot be told from one that still runs, beside which a start that waited would never begin.

**Test.** `LateTiming.OpenBugAStartWaitsForTheSuccessorOfAnEarlierBridgeThatNeverSignedOff`.
