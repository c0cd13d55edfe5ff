# The warning about wrapped times of flight did not outlast a change of ingest

**Found by.** An [independent check of changed tests](../weakened-tests-checked.md), by a model.

**How it showed.** A short run just after its detector had moved to the other ingest did not say that its times of flight contradict the description.

**Cause.** Each connection counted its own samples, and needed 100 of them.

**Fix.** The counts are part of the stream's state. They begin again only with a new life of the source, which may be a mended program.

**Cost.** About 15 bytes in each entry.

**Test.** `test_a_run_says_that_its_times_of_flight_contradict_the_description`, which no longer plays again, and has a case that kills the ingests.
