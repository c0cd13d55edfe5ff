# Open: a life that never gives a cursor is credited with the time that it was dead

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** A life with cursors crashed. 4 s later one without began with an empty pulse. It was live for 342
pulses, for at most 100, with no gap.

**Cause.** After a life with cursors, watermarks are believed until the new life proves to have none. The pulses are
closed by then, and may be published.

**Tried.** Nothing was built. Disbelieving such a watermark would invent a gap for a program that replays empty pulses
before its first cursor, as the manual allows. Holding it until the life shows its kind would stop frames for a quiet
source. The manual now says to declare the loss first.

**Test.** `Liveness.OpenBugALifeThatProvesToHaveNoCursorIsNotLiveForWhatItSkipped`, in
`tests/ingest/liveness_test.cpp`, is expected to fail.
