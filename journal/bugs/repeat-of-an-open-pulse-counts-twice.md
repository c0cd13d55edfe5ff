# A message that is sent again across a restart of the Kafka bridge can count twice

**Found by** An independent test of the Kafka bridge, by a model.

**How it showed** One partition stalled for 6 s, so pulses stayed open. The bridge was restarted, and another producer sent 30 messages of those pulses again. Its bank had 649 counts for 619, with no report.

**Cause** The cursor holds a partition's messages only from `disorder_ms` before its newest. Only the process remembers older ones, and `maybe_repeated` is reported only for late events.

**Fix** It is open, and none has been tried. `Repeats::end_step` could hold messages from the first open pulse's time, but Kafka would then have to keep them through a stall.

**Test** `Dialects.OpenBugANewProcessCountsARepeatOfAnyOpenPulseOnce` is expected to fail.
