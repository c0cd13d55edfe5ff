# A message that was sent again across a restart of the Kafka bridge counted twice

**Found by** An independent test of the Kafka bridge, by a model.

**How it showed** One partition stalled for 6 s, so pulses stayed open. The bridge was restarted, and another producer sent 30 messages of those pulses again. Its bank had 649 counts for 619, with no report.

**Cause** The cursor held a partition's messages only from `disorder_ms` before its newest. Only the process remembered older ones, and `maybe_repeated` was reported only for late events.

**Fix** The cursor has each partition's first offset of any open pulse, and a new bridge fills its memory from there. If Kafka no longer has those messages, or the cursor is an earlier release's,
it goes on, and the run's record says that events which it cannot judge may be repeats.

A trial with a bridge of f716f8f8 showed no such note. Its cursor passed for holding every message, and the note was sent after the watermark had left the run. Both are mended.

**After an upgrade** An earlier release's cursor does not say where the open pulses begin, so their repeats still counted twice. If it has open pulses, the new bridge now recalls each partition's last 10,000 messages.
That covers a stall of 45 s at up to 220 messages a second, and the note stays for the rest. Asking Kafka for an offset by time would trust the producers' clocks.

**If Kafka has deleted the first** Only the cursor can then tell its repeat. So a bridge that is stopped, or loses its brokers, puts the checksums of its open pulses' messages into its last cursor, oldest first.
That costs one appended field, and up to 48 KiB in that one cursor. `Dialects.ARepeatCountsOnceThoughKafkaHasDeletedTheFirst` fails without it.

**What is open** A bridge that crashes saves no last cursor, and a cursor has room for about 5,000 checksums. Every cursor could have them, but one is saved 50 times a second, so a stall of 45 s would write up to 100 MB to timing's stream.
A producer's highest `message_id` would fit, but a message that is delivered out of order is below that too, and would be dropped. Neither was built.
`Dialects.OpenBugARepeatCountsOnceAfterACrashThoughKafkaHasDeletedTheFirst` is expected to fail.

**Not chosen** Holding those messages as it holds unsaved ones. A bridge would then refuse to start for want of messages whose events are all saved.

**Cost** Cursor format 5, which an older bridge refuses. A bridge that starts during a stall first reads the other partitions from where the stall began.

**Test** `Dialects.ANewProcess*`, `Dialects.AnUpgradedBridgeCountsARepeatOfAnOpenPulseOnce`, `Twins.*` and `test_messages_that_are_sent_again_across_a_stall_and_a_restart_count_once`.

**Since then** The checksums are gone. The cursor holds [each producer's ids](../kafka-producers.md), so a repeat counts once on any partition and after any crash, whatever Kafka has deleted. `Repeats.*` are its tests.
