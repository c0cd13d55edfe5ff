# A new topic was live for a backlog that it never read

Filed as `connectors/new_topic_counts_as_live`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A monitor's topic was added across a stop of 4 s. The monitor had 4 counts a µAh for 10.

A second test, also by a model, showed the same with `from_beginning`, where Kafka had kept the timing topic for
longer than the events (`from-beginning-credits-expired-events`).

**Cause.** A new topic is read from its end, and the others from the cursor. Its source closed the backlog's
pulses as empty.

**Fix.** What a new partition passes over is a loss like any other. That includes the first pulses of a first
bridge, and with `from_beginning` a topic that Kafka keeps for less long than the others.

**Cost.** Such sources are not live for up to `disorder_ms` more than they need be.

**Test.** `Losses.IncludeWhatANewPlacePassesOver`.
