# Partial frames fell ever further behind if timing skipped IDs

**Found by.** An independent check of a record of requests and answers, by a model.

**How it showed.** Timing skipped every fifth ID, and the only bank's readout crashed. After 40 s the newest frame and its readings were 14 s old. No count was wrong.

**Cause.** Partial frames went out at least half a window's period apart, however short their windows were. Each skipped ID cuts a window and has one of its own, so there were over 30 a second, and room for 20. A second source that went on sending hid it, since its deltas crowd windows out.

**Fix.** The pause is half of the window's own length, and at most what it was.

**Cost.** None for whole windows. Short ones go out as partial as often as they would as complete.

**Test.** `ShortWindows.GoOutAsPartialOnTimeWhileNoEventsCome`.
