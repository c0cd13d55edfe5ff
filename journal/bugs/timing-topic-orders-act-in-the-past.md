# With a topic of timing, an order in a stall acted where the stall began

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** All producers stalled for 5 s. A start with a preset of 4 s got only pulses from before its order, with no note.

**Cause.** The present counted silent periods only without a `timing` topic, so that the bridge never made pulses that timing had not declared.

**Fix.** It counts them in both cases. Those that no producer claims in time are undeclared, as in any other gap of timing.

**Cost.** A stop in a silence takes 10 s to finish, and its run ends with a gap of timing. [The limit on stalls](run-beside-the-bridge-starts-early.md) now holds with a `timing` topic too, and the held charges are then lost as well. That was judged the lesser fault, since the run says so.

**Test.** `ThePresent.CountsAStallThoughATopicHasTiming`.
