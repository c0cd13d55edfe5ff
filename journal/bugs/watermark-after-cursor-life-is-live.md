# A life that never gave a cursor was credited with the time that it was dead (partly open)

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** A life with cursors crashed. 4 s later one without began with an empty pulse. It was live for 342
pulses, for at most 100, with no gap.

**Cause.** After a life with cursors, watermarks were believed until the new life proved to have none. The pulses were
closed by then.

**Weighed.** Always disbelieving such a watermark would invent a gap for a program that closes empty pulses before its
first cursor. Holding it until the life shows its kind would stop frames for a quiet source.

**Fix.** A first watermark that skips pulses without a cursor waits up to 1 s for the next batches. If they close a
pulse that has events and give no cursor, the life is not live for what it skipped.

**Failed attempt.** At first a life that showed nothing in that second was disbelieved too. An independent test of
recent changes, by a model, showed a program that did resume, and gave its cursor after 1.7 s. It got a gap, and
saved events of an open pulse left its histograms. That was worse, and was undone.

**Open.** A life without cursors that closes no events in its first second is still believed. Only the program knows
whether it resumes, and those written for 8c0f843 do not say.

**Test.** `Liveness.ALifeThatProvesToHaveNoCursorIsNotLiveForWhatItSkipped` and the three after it, in
`tests/ingest/liveness_test.cpp`. One is expected to fail.
