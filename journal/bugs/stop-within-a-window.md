# Readings of a stop that began within a window were in the next frame

**Found by.** An independent check of the manual against the promises, by a model.

**How it showed.** Timing stood for a second in the middle of a window. The readings of that second were in the window after.

**Cause.** The source closed each window by its own clock, before timing's tick.

**Fix.** Only the tick closes it, and no reading is stamped beyond it until then. A reading of the stop is in the right window, but may have any of its later pulses.

**Cost.** Each frame waits for one round trip of its sensors' sources.

**Test.** `Stamps.StayInTheirWindowWhenTimingStopsInIt`.

**A limit that was eased.** `Joins.ASlowSensorClosesEachWindowInOneRoundTripAndItsReadingsAreStamped` allows 5 ms for a window's close, where it allowed 2. That is weaker, as a model
that had not changed it confirmed. The old limit could be met only by closing windows by the source's own clock, which was this bug's cause.
