# Log syncs of 3 s stopped all saving

Filed as `limits/slow-log-stops-sources`.

**Found by** The project's own notes, and then shown by an independent test of the limits, by a model.

**How it showed** With every log node's syncs delayed by 3 s and no process failed, nothing was saved for 75 s.

**Cause** A source left an ingest that had not got a step further in 2.5 s. That ended its takeover, and the
next one met the same limit. A standby root had such a limit too, of 2 s.

**Fix** Both use a `TimeLimit`, which doubles when a try is broken off, and halves when one finishes quickly.

**On the way** A first version forgot the growth after a time. After a long outage a leader that was cut off
would then have been left alone for minutes, so it shrinks on evidence instead.

**Cost** Until the first quick commits after a long outage, an ingest or a root that answers but gets nowhere
is left later than before. One that is silent or gone is left as soon as ever. A command still fails aloud if it
is not saved in 8 s.

**Test** `SlowSyncs` in `tests/system`.
