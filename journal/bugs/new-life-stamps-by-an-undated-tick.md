# A new life at a new ingest stamped its spooled readings up to 4 s early

**Found by.** Seed 438 of `AStormOfReadings`, one of 2,000. The test stops at its first wrong reading, which was only 3 pulses early. The last was 231 early.

**How it showed.** The ingests and a source with a spool restarted, and timing was then cut off for over 5 s. All the spool's readings
got the pulse where timing had last been heard.

**Cause.** A new ingest gives its first tick the age 0, however old it is. After 5 s of silence the library trusted that date, and counted
the readings back from it. The same happened at once if timing had signed off before the restarts.

**Fix.** Silence no longer dates a tick, unless someone waits for the outcomes. Timing that has signed off sends no later tick, so ingest
dates that one by when the log got the pulses before it.

**Failed attempt.** Dating every first tick so made stamps depend on the ingests' clocks, and seed 2, in which they are wrong, failed.
They now matter only if timing has signed off, and the ingest has started since. Nothing else links the readings to the pulses then.

**Test.** `StampsOfANewLifeAtNewIngests`, in `tests/source/stamping_test.cpp`. That seed now draws another storm.
