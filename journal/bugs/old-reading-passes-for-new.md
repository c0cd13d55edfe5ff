# A reading that was given after its pulse had closed passed for a new one

**Found by.** A lead from reading the code, by a model. A simulated test then showed it.

**How it showed.** A reading with a `monotonic_ns` of 2 s ago was saved at the first open pulse, with nothing to say so.

**Cause.** Only readings from before a join were given their own time.

**Fix.** Every reading that is put over a pulse after its own gets the time at which it was taken. It is still in the later frame, as its own may be complete.
Refusing it was weighed, but a busy machine can hold any program up between reading the clock and writing the line.

**Cost.** That time is by the source's clock.

**Test.** `Stamps.OfAReadingThatIsGivenAfterItsPulseWasClosedComeWithItsTime`.
