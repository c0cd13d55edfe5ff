# A fast sensor moved other sensors' readings in a backlog

Filed as `connectors/backlog_moves_readings`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** After two readings an hour ahead and a restart, 7 of another sensor's 10 readings were at
later pulses than their own.

**Cause.** Those two said how far the partition had come, so it was read last and held no pulse open. Their
Kafka timestamps were fast too, so no cap by those would help.

**Fix.** That of [the wild times of events](backlog_believes_wild_times.md).

**Cost.** See there.

**Test.** `Pacing.WaitsForUnreadReadingsAlthoughOneSensorsClockIsFast`.
