# An order after a long beam trip acted a whole trip too early

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** The bridge was away over a trip of 63 s, while a sensor went on sending. A start in the new bridge's first 10 s got 22 s of beam from before its order.

**Cause.** The bridge foresaw the IDs of held pulses, and took a gap of over a minute for a leap of one ID. But that gap is filled with empty pulses on the way to each reading.

**A fix that was undone.** The bridge gave no answer while such a gap waited to be numbered. A start was then queued, and began at the true present. But a stop or pause without an answer acts where the bridge stands. An independent test of the fix, by a model, showed that this is worse than the old answer: the run lost all beam since the bridge had gone away. One reading from before the trip was enough for that.

**What that left open.** All of it. Foreseeing the filling was ruled out by reading: whether a reading makes empty pulses depends on how long each partition has been silent at the step that passes it. The bridge could withhold the answer from starts alone, if the question said what it is for.

**The fix that ended it.** [Orders are times](../orders-are-times.md). No ID is foreseen, so it does not matter how a trip is numbered.

**Test.** `TimedOrders.BehindATripOfAnyLengthAnOrderHasItsOwnPulse`.
