# With a fast clock of pulses, every order acted in the past

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** Pulses' times were 37 s ahead of the computers', as on TAI. A run that was ordered from pulse 2460 to 2599 had pulses 311 to 444.

**Cause.** So that one wild message cannot put a stop off, held pulses count toward the present only up to the clock's time. That left out all that were held for their fast clock.

**Fix.** The limit moves by the least lead that the last two messages of every partition of pulses show.

**Cost.** Such a run's frames and its end trail its orders by the lead, as all its pulses do. The periods of a stall that is shorter than the lead are not counted.

**Test.** `Pacing.BelievesAFastClockOfPulsesOnlyIfEveryPartitionShowsIt` tests the new limit. Only the finder's script showed the bug before the fix.
