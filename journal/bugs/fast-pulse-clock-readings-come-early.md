# With a fast clock of pulses, readings from Kafka come early

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** Pulses' times were 37 s ahead of the computers', as on TAI, and the sensor's clock was right. A change at pulse 2521 was listed at 301, as exact, with no report. By the code, a start or stop from Kafka is as early.

**Cause.** A reading is placed by its stated time. The bridge holds such pulses until the clock reaches them, so the reading is not late for them. `Pacer::note_lag` takes a lead for a lag of 0, so only a [slow clock](pulse-clock-a-few-seconds-slow.md) gets a mark.

**First attempt.** We traced two fixes through the code, and wrote neither.

- *Mirror the slow clock's mark.* A marked reading is in force from its listed pulse, and its doubt reaches back from there. Here the true pulse is later. Gates, slices and `sensor_doubts` do not read the end of a range, so they would still take the new value for sure over the whole lead.
- *Hold the reading for the lead, and mark it back to its stated time.* That is the right answer. But a sensor's values, alarms and units are ordered by their stated times, and the cursor says by those times which are done with. A lead that varies would reorder them, and a new bridge must repeat the last one's choice. So each held message needs its lead in the cursor. A mistake there loses or repeats readings, and there was no time to test it.

**Fix.** The lead is [declared](../kafka-declared-clocks.md), so it does not vary. If pulses come before their times, such readings are `unplaced` and the run has an omission.

**Test.** `Clocks.ADeclaredLeadPutsReadingsStartsAndStopsAtTheirPulses`, `Clocks.PulsesThatComeBeforeTheirTimesUnplaceItAndMarkEveryRun`.
