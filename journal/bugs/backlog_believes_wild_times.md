# Two future times made a third of a backlog late

Filed as `connectors/backlog_believes_wild_times`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Two ev44 in a row were 8 s ahead. Read live they did no harm. Read after a restart, they
made 60,000 of 180,000 events late.

**Cause.** A partition had come as far as any two messages in a row said, capped by the bridge's clock. In a
backlog that clock caps nothing, so pulses were closed unread.

**Fix.** While a partition has more to read, it has come only as far as it went in steps of at most
`disorder_ms`, or as 256 messages in a row (or 8 MiB) bear out. Older times neither bear a leap out nor
contradict it, since sensors repeat those. Live, a leap of over 10 s beyond the bridge's clock needs the same.

A first version believed only the earliest time of those 256. Its test showed that a partition then trailed by
hundreds of messages for the rest of the backlog.

**Cost.** In a backlog, up to 256 messages or 8 MiB of each partition are read further ahead.

**Test.** `Pacing.BelievesNoLeapWhileThePartitionHasMoreToSay` and
`Pacing.AFewMessagesFromAFastClockCloseNothing`.
