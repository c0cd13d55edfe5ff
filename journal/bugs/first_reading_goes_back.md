# A spooling sensor's first reading was dated back to its crash

Filed as `sources/first_reading_goes_back`.

**Found by.** An independent test of sources, by a model.

**How it showed.** A source that was killed and started 6 s later had its first reading stamped 365 pulses early,
inside a run that had been stopped.

**Cause.** With a spool the program does not wait to join. What it had sent was stamped at the welcome, before any
tick, with the dead life's watermark.

**Fix.** Readings [wait for a tick](readings_in_an_outage.md), and the spool keeps when each was taken.

**Cost.** Readings that 8c0f843 left in a spool have no such time, and go to the first open pulse as before.

**Test.** `Stamps.FromASpoolAreThoseOfWhenTheyWereTaken`, in `tests/source/stamping_test.cpp`.
