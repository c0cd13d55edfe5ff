# An ingest that had been away saw no timing until an archive answered

**Found by.** A note that one ingest's view of timing once froze for 37 s, with no record of the run. Reading the code gave this cause, which may or may not be that one's.

**How it showed.** A standby ingest was paused for 60,000 pulses, and the archivers were paused as it woke. When the sources moved to it, their
sensors got no ticks, and no frame was complete in the 30 s watched. With 12,000 pulses it did not show.

**Cause.** Ingest read every entry of the timing stream in order, though it needs only the newest. Those that it had missed had left the log.

**Fix.** If no entry has come for a second, it looks at the stream's end. If that is further on, and still none comes for another second,
it skips there. Its sensors open again, so that readings that wait are placed by timing's history.

**Cost.** One more subscription for each ingest while timing is silent.

**Test.** `AnIngestThatMissedTiming.FindsItAgainThoughNoArchiveAnswers`.
