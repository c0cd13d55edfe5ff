# The test of the log nodes' capacity measured its host's other tenants

**Found by.** A run of all of CI, where `test_six_log_nodes_have_time_for_twelve_instruments` found 0.98 against its limit of 0.8, with nothing else on the machine.

**How it showed.** On that empty virtual machine it then gave 0.67 to 0.97, where it had given 0.56 to 0.64 some hours before. The program of 232b2727 gave 0.69 to 0.80 in the same minutes, so no fix had made the log node dearer.

**Cause.** [Running it alone](capacity-test-measures-its-neighbours.md) kept only our own tests away. A fixed piece of work took 1.2 to 1.5 times as much processor time on an average core as on the best one. The worst figures came with seconds of stolen time. We infer that waking an idle core was dear then, and did not measure that.

**Fix.** The test is replaced. Its workload is the same, but the cluster keeps to two cores, which are seldom idle. Fixed work is timed on those cores meanwhile, and the result is divided by how much slower that was than on the machine's best core.
Twenty runs gave 0.37 to 0.54, with a mean of 0.47. The old test's 0.8 was a third above its usual 0.6 on an undisturbed host, so the limit is now 0.63, a third above the new mean.

**Tried in vain.** Subtracting stolen time is pointless, since the kernel already leaves it out. Two cores alone gave 0.53 to 0.71. The fixed work alone, on all cores, gave 0.51 to 0.59, and once 0.76.

**Cost.** The test no longer says that a log node has time enough on a disturbed host. It says that the node has not become dearer. A rise in the cost of waking idle cores would escape it. The test of twelve small instruments still measures plain processor time, so it may fail for the same cause.
