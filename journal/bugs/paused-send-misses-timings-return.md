# A paused sensor put readings where timing signed off, though timing had come back

**Found by.** An independent test of sources under pauses, by a model.

**How it showed.** A sensor's `halvard send` was paused for 6 s. Meanwhile timing signed off, and joined again 1 s later. All 33 readings
from its return to the end of the pause were saved at the pulse where it had signed off, in a complete frame.

**Cause.** The ticks waited in the socket, and were all heard on waking. The first tick after an idle one was always dated by its coming,
and the later ones can be no earlier. So timing seemed to have been idle until the pause ended.

**Fix.** A tick that comes right behind an idle one that was late is from the same backlog. It is dated from the tick before, by timing's
times. It usually has no time of its own, so readings wait for the next tick to give it one.

**First attempt.** Without that wait, readings of the first window after the return were at its end, or before a jump of IDs that came with it.

**Weighed.** Dating every return by timing's times would misplace readings when timing comes back with another clock. Doubting the clock
would drop the dates from before the sign-off, which the waiting readings need. Neither was built.

**A short pause.** If the source had heard the sign-off before its pause, the return was still dated by its coming. Each tick now says when it was sent,
so [the wait in the socket is measured](overload-stamps-early.md). While timing is idle, the ingest repeats its tick each second to keep that fresh.

**Cost.** If timing falls silent, signs off and is back within 150 ms, its return is dated by its own times, as after any silence.
Readings that wait as it returns like that, or with a jump, wait for up to a window more.

**Test.** `StampsOfAPausedRelay.HoldThoughTimingSignsOffAndReturns`. The short pause is
`Stamps.HoldWhenTimingBeginsInAShortPause`.
