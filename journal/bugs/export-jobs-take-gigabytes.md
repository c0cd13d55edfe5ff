# An exporter's jobs took gigabytes for a run with very many bins

**Found by.** An independent test of the gateway's limits, by a model. It saw one job take 2.7 GiB for a run of 33 M bins.

**Cause.** A job recounts its run. When it does that itself, each core gets its own copy of the bins, up to 2 GiB in all. And the exporter weighed a run by its events and pixels alone, so it began up to 16 such jobs at once.

**Wrong guess.** The first two forms of the test passed without the fix, at 640 MiB for 32 M bins. While this host's archivers run, they do the counting. The test now kills them.

**Fix.** A job's further copies take at most 128 MiB. The exporter also weighs a run by its bins, so that the jobs under way have 32 M in all, unless one alone has more.

**Cost.** Without its archivers, a job counts a run of many bins on fewer cores. Runs of over 2 M bins are written fewer at a time.

**What stays.** A job still takes about 20 bytes for each bin. `halvard recount` keeps its 2 GiB.

**Tests.** `test_a_job_that_counts_very_many_bins_itself_does_not_copy_them_for_each_core`, which took 1.8 GiB before, and `ExportQueueTest.RunsWithFewEventsAndVeryManyBinsGoOneAtATime`.
