# A backlog with many repeats stopped every Kafka bridge

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** A backlog had 36,000 messages, each sent twice. The bridge ended with "a cursor holds at most 65536 bytes", and so did each successor.

**Cause.** The cursor listed each repeat among the held messages, so that a successor would skip it. While producers are given time to reconnect, a whole backlog is held.

**Fix.** Repeats are not listed. A successor reads the first copy again and tells the repeat by it, or ignores both if their pulse is numbered.

**Wrong guess.** That no repeat needs an entry. If the first copy is given up for a wild time, a successor would take its repeat for a new message. So those alone are listed.

**Cost.** A successor decodes the repeats again, and the bridge remembers the offset of each while its first copy is held.

**Test.** `Dialects.RepeatsAmongHeldMessagesTakeNoRoomInTheCursor` and `Dialects.TheRepeatOfAMessageThatWasGivenUpIsNotSavedAfterARestart`.
