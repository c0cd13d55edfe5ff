# A new Kafka bridge forgot the silence before it

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** All producers stalled for 5 to 8 s, and meanwhile the bridge was restarted or the brokers came back. A start that was ordered at pulse 641 got pulses from 323 on, with no note.

**Cause.** The present is the earlier of the bridge's clock and the messages' time, carried forward. A new bridge took the last message's timestamp for the time now, whatever its age.

**Fix.** The cursor says how far the bridge's clock was ahead of the messages. A successor goes by that until a new message comes.

**Not chosen.** Saving the present itself would lose the time while no bridge ran, and the cursor is not saved in a silence.

**What the fix broke.** At first only orders went by the inherited lead, for fear of a successor's fast clock. An independent test of it, by a model, found that a stopped run then waited out the silence a second time. So pulses were closed by it too. A second such test gave the successor a clock that was 30 s fast, and a planned stop came 16 s early and made 2,880 events late. Now that lead closes only the pulses that an order has been promised.

**What is open.** A stop that is planned through Kafka is no such order. With the beam off, its run finishes later by the silence before the restart, with the right events. A third test saw that once, as before the fix.

**Cost.** One appended field in the cursor. A successor on a host with a wrong clock misplaces an order by that error, until a message comes.

**Test.** `Pacing.ASuccessorCountsTheSilenceBeforeItUntilANewMessageTellsTheTime`. It does not reach the saving of the lead, which only the finders' scripts have shown.

**Since then.** The bridge no longer estimates the present. Its cursor says when [each producer](../kafka-producers.md) last moved, so a restart does not prolong a wait. `Producing.AStopInASilenceIsReachedAtTheTimeoutThoughTheBridgeRestarts` is its test.
