# Just after joining, readings were stamped up to a window early

Filed as `sources/stamp_after_joining`.

**Found by.** An independent test of sources, by a model.

**How it showed.** With windows of 1 s, five readings were 32 to 35 pulses early.

**Cause.** The tick that follows a welcome did not say how old it was.

**Fix.** It does.

**Cost.** One field in a tick. In the first window after a jump of timing, stamps may still be two pulses early, since
that tick comes a pulse late.

**Test.** `Stamps.AreRightJustAfterJoiningInTheMiddleOfAWindow`, in `tests/source/stamping_test.cpp`.
