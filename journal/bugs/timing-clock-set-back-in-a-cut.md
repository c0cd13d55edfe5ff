# Timing's clock was set back during a cut, and readings were stamped late for 11 s

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** After a step of 1 s, 163 of 232 readings were 60 pulses late.

**Cause.** The first tick after the cut was dated by timing's times, and so too early. Those times and the host's clock
then agreed that the next ticks were a backlog.

**Fix.** If the first tick over a new link comes just when its pulse IDs say, they date it.

**Cost.** A jump would be misread if it came in the cut, and timing lagged by just its length as the cut ended.

**Test.** `Stamps.HoldThoughTimingsClockIsSetBackInAnOutage`, in `tests/source/stamping_test.cpp`.
