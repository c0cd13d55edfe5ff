# Sources stayed live after an unreadable Kafka message

**Found by** Independent test of the connectors, by a model.

**How it showed** A malformed ev44 or an ev42 was only an omission in the run's record. Its pulse's charge counted, so the rate was low.

**Cause** Such a message has no pulse and no bank that can be trusted, so none was declared lost.

**Fix** Its neighbours on its partition bound its time, to within `disorder_ms`. Until the next one comes, Kafka's timestamp does. Every source of the topic's kind is not live for that stretch, also in pulses that are numbered but open.
JSON, and schemas that are not of events, spoil nothing, since facilities send those on the same topics all the time. Events with a bad time leave their source live too: they are tallied as `left_out`.

**Cost** One such message costs twice `disorder_ms` of live time. While a producer goes on sending them, nothing of its kind is live. The cursor has an appended field.

**Test** `Dialects.DetectorsAreNotLiveWhereAMessageOfTheirsIsUnreadable` and the one after it.
