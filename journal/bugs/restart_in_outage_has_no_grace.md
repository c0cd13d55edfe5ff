# A bridge that started in an outage did not wait for the producer of runs

Filed as `connectors/restart_in_outage_has_no_grace`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A run's start reached Kafka 4 s after the brokers were back. The run had 120 of its 600
pulses.

**Cause.** Only a bridge that had itself lost the brokers gave producers time.

**Fix.** Any wait for the brokers does. The cursor also says when they last answered and how much grace was
left, so the time with no bridge counts as [an absence](outage_during_stall_has_no_grace.md).

**Cost.** A bridge that was down for over 2 s shows its first frames 3 to 10 s later. Cursor format 3.

**Test.** `test_a_bridge_that_starts_in_an_outage_takes_over_and_waits_for_the_runs`, in
`tests/kafka/test_restarts.py`.
