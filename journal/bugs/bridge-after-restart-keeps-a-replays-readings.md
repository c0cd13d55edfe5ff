# After a restart of timing and a replay, the bridge's runs had the replayed file's readings

**Found by** Independent test of the Kafka bridge, by a model.

**How it showed** `halvard timing restart` ended a running bridge, a file taken at 300 K was replayed, and the bridge was started
again. Kafka repeated 4 K, but live frames and exports said 300 K. After a clean stop they were right.

**Cause** The bridge noticed another program by comparing its next pulse with the sources', and only when its cursor had no step to
finish. Finishing a step after a restart of timing makes those two equal.

**Fix** Before it finishes a step, the bridge notes that its readings are displaced if timing was restarted or the sources are past
the step. The second covers a step that cannot be repeated, which also levels the two; that case has no test of its own.

**Cost** Each sensor's last reading comes once more in those cases.

**Test** `test_a_step_from_before_a_restart_of_timing_leaves_no_other_readings_in_force`.
