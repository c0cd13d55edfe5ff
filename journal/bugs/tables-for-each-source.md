# Workers made the same tables for each source and each version of the settings

Filed as `limits/tables-for-each-source`.

Also found as `fine-backfills`.

**Found by.** Independent test of the stated limits, by a model.

**How it showed.** With 64 sources, three logarithmic spectra of 1,048,576 bins took 5 GB. Backfills of 29 such
spectra held a run's end up for over 75 s, with 174 s of the workers' processor time.

**Cause.** Each folder computed its own edges. A backfill made a folder for every version that it passed, and
that evicted the live one, with all of its edges. Reading the code showed that each folder also read the pixel
files again, and copied their values.

**Fix.** Edges, sorted ids and pixel files belong to the worker, and its folders share them. Backfills do not
evict the live folders.

**Cost.** A worker keeps the values of a pixel file that a later description has replaced.

**Test.** `tests/tree/worker_tables_test.cpp`.
