# If timing began during an outage, the outage's readings landed in one frame

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** Of 70 readings, 51 were in one frame of 0.1 s, up to 362 pulses early.

**Cause.** A tick that said that timing was idle placed every later reading, however old it was.

**Fix.** While timing is idle, a reading waits for the cluster to answer something sent after it was taken. If that
takes over 1 s, the next ticks are doubted as at a join. If none comes in 5 s of answers, timing was idle.

**Cost.** While timing is idle, readings take one more round trip, and 5 s more after an outage. Timing that begins
while it alone is cut off is still not noticed.

**Test.** `Stamps.HoldWhenTimingBeginsInAnOutage` and `AreGivenAfterAnOutageInWhichTimingStayedIdle`, in
`tests/source/stamping_test.cpp`.
