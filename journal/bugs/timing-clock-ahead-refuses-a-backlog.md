# A new ingest refused a true leap as wild, if timing's clock was ahead

**Found by.** A reading of the code, by a model. A simulated test then showed it.

**How it showed.** Timing was cut off for 30 s, and the ingests restarted meanwhile. A quiet source's next events were refused.

**Cause.** An ingest that had just started took the last pulse's own time for its age. With a clock that is ahead, as one
on TAI is, the outage looked shorter than it was.

**Fix.** It takes the age for unknown, until timing has run steadily for 3 s.

**Cost.** Until then a wild ID waits, with its source's later batches, instead of being refused.

**Test.** `Admission.ANewIngestDoesNotGoByTimingsClockToCallALeapWild`, in `tests/ingest/admission_test.cpp`.
