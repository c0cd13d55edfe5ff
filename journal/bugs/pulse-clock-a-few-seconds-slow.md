# Readings were not marked if the pulses' clock was a few seconds slow

**Found by** Review of the manual's own limits, by a model.

**How it showed** With pulses' times 5 s behind Kafka's clock, a reading by that clock was placed 50 pulses late, as exact.

**Cause** The bridge knew only the last message's lag, which any stall raises for a moment. So it believed no lag under 10 s.

**Fix** It also keeps the least lag of the last 10 to 20 s. A clock's error is at most that, and a stall does not raise it. Beyond a second plus `disorder_ms`, readings are marked over it, as for a fast clock.

**Cost** Beside producers that are always that late, readings are marked although they are right.

**What that left** A smaller error gives the very same messages as a producer's usual delay. Only marking every reading would cover it.

**Second fix** That is done now, for each sensor that does not share the pulses' clock, and the estimate is gone. See [declared clocks](../kafka-declared-clocks.md).

**Test** `Clocks.AnyOtherIsEstimatedOverWhatIsEitherASlowClockOrASlowProducer`.
