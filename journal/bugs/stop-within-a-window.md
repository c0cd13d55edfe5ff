# Readings of a stop that began within a window were in the next frame

**Found by.** An independent check of the manual against the promises, by a model.

**How it showed.** Timing stood for a second in the middle of a window. The readings of that second were in the window after.

**Cause.** The source closed each window by its own clock, before timing's tick.

**Fix.** Only the tick closes it, and no reading is stamped beyond it until then. A reading of the stop is in the right window, but may have any of its later pulses.

**Cost.** Each frame waits for one round trip of its sensors' sources.

**Test.** `Stamps.StayInTheirWindowWhenTimingStopsInIt`.
