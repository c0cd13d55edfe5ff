# Pulses lost with a recreated topic kept their charge

Filed as `connectors/recreated_topic_counts_as_live`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** After `--skip-lost`, a bank had 47 counts a µAh for 100, and no gap.

**Cause.** For a recreated partition, only pulses with no message from any topic counted as lost. A pu00 was
enough to hide the loss.

**Fix.** A topic that was recreated while no bridge ran is now lost like one that expired. For a running
bridge, all pulses between the old partition's last and the new one's first are lost. Those two themselves
still count as live, since the bridge was reading.

Two more faults of the kind were found by reading. Pulses that were being kept open for the lost partition
stayed live. And one Kafka timestamp from a fast clock hid all of the new topic's messages until that time.

**Cost.** None.

**Test.** `Losses` in `tests/kafka/losses_test.cpp`.
