# A readout with a spool stopped at its start if its events lagged timing

Filed as `sources/spooled_start_refused`.

**Found by.** An independent test of sources, by a model.

**How it showed.** Its first events were refused as closed, and the next call raised.

**Cause.** Only batches from before the join were marked as late. But such a program never learns where it joined.

**Fix.** All events of pulses before the join are saved as late.

**Cost.** None.

**Test.** `Spooling.EventsFromJustBeforeItsJoinAreSavedAsLate`, in `tests/source/spooling_test.cpp`.
