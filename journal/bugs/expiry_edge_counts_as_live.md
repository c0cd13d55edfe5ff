# A loss ended too early

Filed as `connectors/expiry_edge_counts_as_live`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Two producers shared a partition, one 0.7 s behind. After an expiry the other's bank had 42
pulses with charge and no events.

**Cause.** The loss ended at the first surviving message's pulse. Deleted messages may have had that pulse,
and any up to `disorder_ms` later.

**Fix.** It ends that much later. A stale message does not end it.
`test_pulses_that_kafka_deleted_unread_are_not_live` expected the old end, and now expects the new one.

**Cost.** Up to `disorder_ms` of whole pulses count as not live after a loss.

**Test.** `Losses.LastForTheDisorderBeyondTheFirstMessageThatIsLeft`.
