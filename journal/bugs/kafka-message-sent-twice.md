# A Kafka message that was sent twice was counted twice

**Found by** Review of the manual's own limits, by a model.

**Cause** `message_id` alone cannot tell a repeat from a restart, or from a second producer of the same name.

**Fix** A message with the very same bytes on the same partition is a repeat, if its id shows that its producer counts messages. It is remembered until its pulse has closed, or its partition is `disorder_ms` further.
What is remembered is also held, so that a new bridge reads it again and judges alike.

**On the way** Ranges of ids would fit in the cursor for good, but two producers of one name would then lose real events. Comparing only with the events that are still held misses
the usual case: a broker fails, the partition falls silent, and its pulses are numbered but stay open.

**A second fix** A repeat that came after its pulse had closed was still saved as late events. To hold messages for longer would make Kafka keep, and each new bridge read, that much more.
So the process only remembers them, through any outage of the brokers, and each step lists the repeats that it found in that way. A successor finishes the step by that list.
A new process cannot know what its predecessor read, so it saves such late events and notes in the run that they may be repeats.

**Cost** A checksum of each numbered message, up to 64 MiB of memory, and two appended fields in the cursor. The bridge's rate was not measured again.

**Test** `Dialects.AMessageThatIsSentAgain*` and `Dialects.ANewProcessJudgesAnUnfinishedStepsOldRepeatsAlikeAndDoubtsLaterOnes`.
