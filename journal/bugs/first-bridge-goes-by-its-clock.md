# A first bridge went by its own clock

**Found by** Independent test of the clients and the Kafka bridge, by a model.

**How it showed** With the bridge's clock 60 s fast and one quiet partition, a whole run had no counts. It
came with the [fix for new topics](new_topic_counts_as_live.md).

**Cause** What a new place passed over was taken to last until the bridge's own present, unless that partition
had a new message.

**Fix** A new place reads the last message that it passes over, for its time alone.

**On the way** A partition whose messages have all expired has no such message, and still goes by the clock
until its first.

**Cost** Nothing.

**Test** `Losses.OfANewPlaceEndByItsLastMessageWhateverTheBridgesClock`.
