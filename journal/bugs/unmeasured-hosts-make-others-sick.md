# Hosts that measured nothing made the others look sick

**Seen.** With all hosts equally starved, the status said that one was sick, since "its processes wait 146 ms for a core, and others' 0.0 ms".

**Cause.** A host with no log node, or one that had just started, gave 0 for its syncs and its delay, and those went into the median. Where such hosts
are the majority, every log host above the harmless figure was called sick.

**Fix.** A host gives a figure only if it measured it in most of its last rounds. Its own figure would otherwise have been 0, so no host hides by this.

**Test.** `test_a_host_without_a_log_node_is_no_measure_for_the_others_disks`.
