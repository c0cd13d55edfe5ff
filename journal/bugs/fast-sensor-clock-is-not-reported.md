# Readings from a fast clock were placed late, unmarked

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**How it showed** With a clock 20 s fast, the reading of pulse 61 was listed as exact at 1260.

**Cause** Kafka's timestamp was the only second clock, and the forwarder gives that the reading's own time.

**Fix** Each step saves by when its messages had been read, on the later of the bridge's and the pulses' clocks. A reading that is over a second beyond that is reported at once.
It is marked `estimated`, from the pulse that was open then. Readings that are placed while the pulses' clock lags Kafka's by over 10 s are marked over that lag, where they were only reported.

**On the way** Placing it at once would be nearer the truth. But a sensor's times must rise for repeats to be dropped, so one wild time would then shut out all right ones.
A new bridge cannot know when held messages first came. The cursor has a bit for each sensor, and those readings get no earliest pulse.

The first version took the pulses' clock from how far the pacer had come, which is capped at the computers' clocks. An independent test of the fix, by a model, set timing's clock 4 s ahead:
readings that agreed with the pulses were called early, and went stale. The pacer now keeps that lead, which also holds through a silence.

**Cost** Such readings still take effect late, and count as that old. A fast clock cannot be seen in a backlog, nor a lag of under 10 s told from producers that linger.

**Test** `Readings.ThatComeBeforeTheirTimesAreMarkedAndReported`, and since clocks are [declared](../kafka-declared-clocks.md), `tests/kafka/clocks_test.cpp`.
