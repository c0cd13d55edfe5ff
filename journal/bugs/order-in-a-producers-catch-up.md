# An order acted as far back as Kafka's producers were behind

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** Producers stalled for 6 s before their messages were stamped, and then caught up. A start that was ordered at pulse 570 got pulses from 318 on, with no note.

**Cause.** The present was set back by the last message's lag behind its timestamp, as if the pulses' clock were slow.

**Fix.** It goes by the least lag of the last 10 to 20 s, which the marks of readings already used.

**Cost.** For that long after the pulses' clock steps back, an order is late by the step.

**What that left open.** A backlog that lasts longer still passes for a slow clock. An independent test of the fix, by a model, gave a stop 11.5 s into one, and it acted 9 s early. A longer memory would only move that limit, and misplace orders for longer after a step of the clock. It was not tried.

**The fix that ended it.** [Orders are times](../orders-are-times.md). An order waits until the backlog has reached it, and no lag is measured.

**Test.** `TimedOrders.ALongBacklogDoesNotTakeAnOrderBack`.
