# In a stall, a stop missed the run that had the present

**Found by.** A model, as it mended [orders at the present](order-at-the-present-picks-an-earlier-run.md). It was shown only in simulation.

**How it showed.** Run 1 reached its preset at pulse 23, which timing had yet to declare. A stop at pulse 25 was confirmed for run 1, and run 2 counted on to pulse 28.

**Cause.** The stop waits for the pulses up to the present. If a stall outlasts that wait, it went to the run that the declared pulses showed.

**Fix.** The timeline decides once the pulses are declared. A stop that names no run is kept, and ends whichever run has its pulse. Its answer says that this may be a later run.
A queued run whose turn may have come is given an end, and [keeps its pulses](order-at-the-present-picks-an-earlier-run.md). `--all` had the same mistake, and so had a stop of a run behind one that was stopped in the same stall.

**Not chosen.** Refusing such a stop would refuse it whenever the beam is off. Having the bridge hasten the pulses for every queued run's stop would make a stalled producer's events late for a mere cancellation.

**Cost.** One appended field in the timing stream's state, and one in a command's answer. In a silence, a queued run that is stopped near the end of the preset before it can stay queued for 45 s.

**Test.** `LateTimingPastAPreset.*`. `OrdersInAStall.GiveEachPulseToTheRunThatPromptTimingWould` gives 2,000 random series of orders to a late and a prompt timeline, and compares every pulse.
`APauseInAStallEndsWithTheStopOfItsRun` had expected the wrong run to end. Its stop now names run 1, and `APauseAndAStopInAStallAreForTheSameRun` has the one that names none.
