# A displaced bridge ousted its successor

Filed as `connectors/displaced_bridge_returns`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A second bridge was started while the brokers were down. When they returned it was the
second that exited, and the first ran on with its old file.

**Cause.** The first joined all its sources afresh after each outage, as their newest life.

**Fix.** A process joins once, and keeps its own account of where its sources stand. While it waits for Kafka
it checks them, so it exits at once. That check alone would have left a moment in which it could still oust
the other.

**Cost.** None.

**Test.** `test_a_bridge_that_starts_in_an_outage_takes_over_and_waits_for_the_runs`, in
`tests/kafka/test_restarts.py`.
