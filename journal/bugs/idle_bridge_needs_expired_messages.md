# A killed bridge wanted messages that it had saved long ago

Filed as `connectors/idle_bridge_needs_expired_messages`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** After a quiet spell longer than Kafka's retention, a bridge was killed. The next refused to
start without `--skip-lost`.

**Cause.** A finished step stayed in the cursor until the next one.

**Fix.** After a second with no step, the bridge saves a cursor without it. It then prints its totals, if
there were new events.

**Cost.** One more save when the topics fall quiet.

**Test.** `test_a_quiet_bridge_needs_none_of_the_messages_that_it_has_saved`, in
`tests/kafka/test_restarts.py`.
