# A slow bridge clock ended a gap of `--skip-lost` too early

**Found by** Independent test of the Kafka bridge, by a model, from reading.

**How it showed** On real processes, with the bridge's clock 60 s slow, Kafka deleted 210 pulses' events. After
`--skip-lost` the run had 6,900 counts for 900 µAh, where 10 a µAh were sent, and no gap of the bank.

**Cause** A gap ended at the bridge's own clock at the latest. If that is behind the first message that Kafka has left,
pulses whose messages were lost counted as live, with too few events.

**Fix** The gap lasts at least until that message was written, by Kafka's timestamps. The cursor keeps which messages
the loss left.

**Cost** One more number for each partition in the cursor. If no message is left, only the bridge's clock can say where
the gap ends.

**Test** `Losses.LastUntilTheFirstMessageThatIsLeftWasWrittenHoweverSlowTheBridgesClock`.
