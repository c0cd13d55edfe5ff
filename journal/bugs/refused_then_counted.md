# Batches told "refused" were sent again from the spool

Filed as `sources/refused_then_counted`.

**Found by.** An independent test of sources, by a model.

**How it showed.** A readout that started before timing had 12,800 events refused. After a restart all of them were in
the run.

**Cause.** A refusal moved neither the cluster's cursor nor anything on disk. That also tallied a batch twice if it
was refused again.

**Fix.** Each batch from a spool carries a second cursor, which ingest saves in one step with a refusal.

**Cost.** A field in a batch.

**Test.** `Spooling.ABatchThatWasRefusedIsNeverSentAgain`, in `tests/source/spooling_test.cpp`.
