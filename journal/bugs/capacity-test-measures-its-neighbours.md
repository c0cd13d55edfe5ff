# The test of the log nodes' capacity measured its neighbours too

**Found by.** CI, where `test_six_log_nodes_have_time_for_twelve_instruments` found 0.805 s in a second against its limit of 0.8. The other 1,436 process tests passed.

**Cause.** The test multiplies the processor time of the log nodes' main threads by twelve. We had taken processor time to be independent of the machine's load, and it is not.
A thread that shares its core and caches with others needs longer for the same work. CI ran the test beside eleven other clusters, the sanitizers' clusters and a browser.
On an empty machine it gave 0.56 to 0.64 in six runs, and beside compilers 0.86 to 1.02. A node woke about 380 times a second in both, but a waking took 190 to 220 µs instead of 110 to 140.

**A wrong guess.** We first suspected that the fixes since f716f8f8 had made the log node dearer. In three alternating runs at a load of 16 to 45, today's program gave 0.61 and 0.63, and that release 0.76.

**Fix.** The test is marked `alone`, so `scripts/test` and CI run it last, by itself. Its limit, workload and formula are unchanged.

**Tried in vain.** We marked the test of twelve small instruments too. It is nearer its limit of 0.8 on an empty machine, with 0.66 to 0.76, than on a busy one, with 0.48 to 0.61. So it stays among the others. Its margin is thin.

We searched the other Python tests for limits on time. They judge medians, ratios, or the 5 s of a correction, and passed in a whole run at a load of up to 80.

**Cost.** CI takes about 20 s longer.
