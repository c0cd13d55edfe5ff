# A first bridge missed the veto mask in force

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**How it showed** A run had 240 counts for 480, since the last vc00 was older than the bridge.

**Cause** A new topic of runs was read from its end, though a mask is a state like a sensor's value.

**Fix** Its last 1,000 messages are read too, but only for states, and of its past masks only the last is set. A topic of both runs and readings now looks back for readings as well.

**Cost** A first start reads those messages. A mask that is further back, or on a topic with pulses, is still missed. Searching a whole topic was rejected, since one start may take megabytes
and ESS sends no masks at all.

**Test** `Dialects.OfANewTopicOfRunsOnlyTheStandingVetoMaskIsRead`, and `test_a_first_bridge_takes_up_the_standing_mask_and_no_old_run_or_dead_probe`.
