# A flush took a long window for a standstill of timing

**Found by.** An independent test of recent changes to stamps, by a model.

**How it showed.** With windows of 10 s, a sensor flushed each reading. When a tick was a second late, the readings of that second were in the window before.

**Cause.** Timing was taken to stand after 5 s of answers without a tick, though none was due yet.

**Fix.** Those 5 s begin when the tick is due.

**Cost.** A flush while timing stands waits for up to a window more.

**Test.** `Stamps.WaitThroughAFlushForALongWindowsTickThatIsOnlyALittleLate`.
