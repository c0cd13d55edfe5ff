# A Kafka message that was sent twice was counted twice

**Found by** Review of the manual's own limits, by a model.

**Cause** `message_id` alone cannot tell a repeat from a restart, or from a second producer of the same name.

**Fix** A message with the very same bytes on the same partition is a repeat, if its id shows that its producer counts messages. It is remembered until its pulse has closed, or its partition is `disorder_ms` further.
What is remembered is also held, so that a new bridge reads it again and judges alike.

**On the way** Ranges of ids would fit in the cursor for good, but two producers of one name would then lose real events. Comparing only with the events that are still held misses
the usual case: a broker fails, the partition falls silent, and its pulses are numbered but stay open.

**Still open** A repeat that comes after its pulse has closed is saved as late events. Remembering longer means that Kafka must keep, and each new bridge read, that much more.

**Cost** A checksum of each numbered message. The bridge's rate was not measured again.

**Test** `Dialects.AMessageThatIsSentAgainCountsOnceWhileItsPulseIsOpen`, and `Dialects.OpenBugAMessageThatIsSentAgainAfterItsPulseHasClosedIsNotSavedAsLate`.
