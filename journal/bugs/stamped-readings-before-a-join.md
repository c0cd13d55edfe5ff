# A spool's stamped readings from before its join were refused

**Found by.** An independent test of sources and readings on a running cluster, by a model.

**How it showed.** A spooling sensor stated pulses that were half a second old. It has no standing, so its first readings were of closed pulses, and were refused.

**Cause.** The spool made events from before its join `late`, but `late` meant nothing for readings.

**Fix.** The ingest takes a `late` batch's readings of closed pulses to the first open one, as it did after a silence limit. The spool sets `late` for them too.
Readings behind the program's own watermark are still refused, since it knew that they were closed.

**Weighed.** Moving the readings in the library. It does not know the first open pulse of a source whose pulses the ingest closes.

**Cost.** None.

**Test.** `SpooledSensors.KeepTheReadingsThatTheyStampedBeforeTheyCouldJoin`.
