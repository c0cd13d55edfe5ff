# The test of the log nodes' capacity measured its host's other tenants

**Found by.** A run of all of CI, where `test_six_log_nodes_have_time_for_twelve_instruments` found 0.98 against its limit of 0.8, with nothing else on the machine.

**How it showed.** On that empty virtual machine it then gave 0.67 to 0.97, where it had given 0.56 to 0.64 some hours before. The program of 232b2727 gave 0.69 to 0.80 in the same minutes, so no fix had made the log node dearer.

**Cause.** [Running it alone](capacity-test-measures-its-neighbours.md) kept only our own tests away. A fixed piece of work took 1.2 to 1.5 times as much processor time on an average core as on the best one. The worst figures came with seconds of stolen time. We infer that waking an idle core was dear then, and did not measure that.

**Fix.** The test is replaced. Its workload is the same, but the cluster keeps to two cores, which are seldom idle. Fixed work is timed on those cores meanwhile, and the result is divided by how much slower that was than on the machine's best core.
The best is the fastest fortieth of the samples, and at most a factor of 1.5 is allowed for.
Fourteen runs gave 0.43 to 0.59, with a mean of 0.51. The old test's 0.8 was a third above its usual 0.6 on an undisturbed host, so the limit is now 0.68, a third above the new mean.
A preloaded library that made each turn of the log node's loop 40% dearer gave 0.71, 0.69, 0.68, 0.72, 0.62 and 0.70. The old test could not be tried so, since it then failed by itself.

**Checked by.** A model that did not write it read the first version. It agreed that the old test was wrong, but found the new one as strict only on average, since its results spread more. It asked for the cap, the quantile and the planted cost.

**Tried in vain.** Subtracting stolen time is pointless, since the kernel already leaves it out. Two cores alone gave 0.53 to 0.71. The fixed work alone, on all cores, gave 0.51 to 0.59, and once 0.76.

**Cost.** The test no longer says that a log node has time enough on a disturbed host. It says that the node has not become dearer. A rise in the cost of waking idle cores, or of contention among many cores, would escape it. So would part of the product's own pressure on the caches. The test of twelve small instruments still measures plain processor time, so it may fail for the same cause.
