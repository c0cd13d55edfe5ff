# After `timing restart`, the next bridge sent its last step again

**Found by** Independent test of the clients and the Kafka bridge, by a model.

**How it showed** Three restarts gave 9,030 events and 903 µAh for 9,000 and 900. The doubled charge was in
the release. The doubled events came with the [fix for removed sensors](removed_sensor_wedges_bridge.md).

**Cause** A new bridge tells by watermarks what is saved of the cursor's step, and watermarks begin again in a
new era.

**Fix** A step records its era. One of an earlier era declares no pulses. Events that its sources' cursors do
not cover are tallied as left out, each sensor's last unsaved reading goes to the next pulse, and its orders
are still given.

**On the way** The existing test looked only at runs well away from the restart.

**Cost** Events of one step can be left out at a restart, with a tally. Their pulses are in the old era, which
takes no more.

**Test** `test_the_step_before_a_restart_of_timing_is_not_counted_again` in `tests/kafka/test_restarts.py`,
and `Repetition.AfterARestartOfTimingOnlyWhatWasNotSavedIsTallied`.
