# The test of the log nodes' capacity measured its neighbours too

**Found by.** CI, where `test_six_log_nodes_have_time_for_twelve_instruments` found 0.805 s in a second against its limit of 0.8. The other 1,436 process tests passed.

**Cause.** The test multiplies the processor time of the log nodes' main threads by twelve. We had taken processor time to be independent of the machine's load, and it is not.
A thread that shares its core and caches with others needs longer for the same work. CI ran the test beside eleven other clusters, the sanitizers' clusters and a browser.

**A wrong guess.** We first suspected that the fixes since f716f8f8 had made the log node dearer. In three alternating runs at a load of 16 to 45, today's program gave 0.61 and 0.63, and that release 0.76.

**Fix.** Both tests that measure processor time are marked `alone`. `scripts/test` and CI run them last, one at a time. Their limits, workloads and formulas are unchanged.

We searched the other Python tests for limits on time. They judge medians, or the 5 s of a correction, and passed in a whole run at a load of up to 80.

**Cost.** CI takes about 20 s longer.
