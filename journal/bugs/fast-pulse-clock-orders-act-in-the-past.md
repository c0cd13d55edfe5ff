# With a fast clock of pulses, every order acted in the past

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** Pulses' times were 37 s ahead of the computers', as on TAI. A run that was ordered from pulse 2460 to 2599 had pulses 311 to 444.

**Cause.** So that one wild message cannot put a stop off, held pulses count toward the present only up to the clock's time. That left out all that were held for their fast clock.

**Fix.** The limit moves by the lead that every partition of pulses has shown for 2 s.

**What the fix broke.** At first it believed the last two messages of each partition. An independent test of it, by a model, dated the last two pulses before a trip 40 s ahead, and the run counted 38 s of beam after its stop. That is mended.

**What that left open.** The first seconds of a stall are not counted, as many as the lead has. Adding the lead to the clock that counts a silence mended that. But a second independent test, by a model, made Kafka's timestamps 10 s slow. The lead then counted twice, and every order acted 10 s late. It was undone, and `Pacing.SlowTimestampsPutNoOrderOff` guarded that case.

**Cost.** Such a run's frames and its end trail its orders by the lead, as all its pulses do. A glitch of over 2 s is taken for a step of the clock.

**The fix that ended it.** [Orders are times](../orders-are-times.md). The lead is declared, and is added to the time of each order.

**Test.** `TimedOrdersByAFastClock.CountAStallWhole`.
