# In a stall, a stop misses the run that has the present (open)

**Found by.** A model, as it mended [orders at the present](order-at-the-present-picks-an-earlier-run.md). It was shown only in simulation.

**How it showed.** Run 1 reached its preset at pulse 23, which timing had yet to declare. A stop at pulse 25 was confirmed for run 1, and run 2 counted on to pulse 28.

**Cause.** The stop waits for the pulses up to the present. If a stall outlasts that wait, it goes to the run that the declared pulses show.

**Fix.** None was tried. Passing the stop on, as is done with a pause, would end a run that its answer did not name.

**Test.** `LateTimingPastAPreset.OpenBugAStopInAStallEndsTheRunThatHasThePresent`.
