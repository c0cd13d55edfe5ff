# A life that never gave a cursor was credited with the time that it was dead

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** A life with cursors crashed. 4 s later one without began with an empty pulse. It was live for 342
pulses, for at most 100, with no gap.

**Cause.** After a life with cursors, watermarks were believed until the new life proved to have none. The pulses were
closed by then.

**Weighed.** Always disbelieving such a watermark would invent a gap for a program that closes empty pulses before its
first cursor. Holding it until the life shows its kind would stop frames for a quiet source.

**Fix.** A first watermark that skips pulses without a cursor waits up to 1 s for one among the next batches. If none
comes, the life is taken for one that does not resume.

**Cost.** A program that does resume, but gives no cursor with its first watermark or in the second after, gets a gap
for what it skipped.

**Test.** `Liveness.ALifeThatProvesToHaveNoCursorIsNotLiveForWhatItSkipped` and the two after it, in
`tests/ingest/liveness_test.cpp`.
