# One old cursor hid every later crash of a readout that had none

Filed as `sources/old_cursor_hides_crash`.

**Found by.** An independent test of sources, by a model.

**How it showed.** After a trial that gave one cursor, a crash of 4 s left 38 counts a µAh for 100, and no gap.

**Cause.** Ingest took any saved cursor to mean that each new life resumes.

**Fix.** A cursor vouches only if it was given since the last join, and no life has gone without one since. A life
that closes a pulse with events before it gives a cursor does not resume.

**Cost.** Two fields in the stream's state. A life that has a fresh cursor, cannot replay, and begins with a watermark
is still believed: nothing tells it from one that replays empty pulses.

**Test.** `Liveness.AnOldCursorHidesNoCrashOfALifeWithoutOne`, in `tests/ingest/liveness_test.cpp`.
