# Sensors that joined while timing came in bunches saved nothing

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** Timing sent 12 pulses five times a second, by a clock 0.5 s off. None of 20 readings was saved, and
no window completed. It came in with the fix of `readings_in_an_outage`.

**Cause.** The first ticks may be from a backlog, so they were trusted only after 500 ms without a burst. Every bunch
was a burst.

**Fix.** A backlog is told by what it gains on the clock, and not by the gaps between its ticks. Bunches gain nothing
from one span of 500 ms to the next, and are trusted after four. Timing that never stops gaining is trusted after
twenty.

**Cost.** Such a source's first readings wait for those spans. One that joins in a backlog that takes over 10 s to
send stamps early until it ends.

**Test.** `Stamps.AreGivenWhenTimingComesInBunchesFromAnotherClock`, in `tests/source/stamping_test.cpp`.
