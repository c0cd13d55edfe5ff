# `--skip-lost` dropped a pulse that Kafka still had

Filed as `connectors/skip_lost_drops_a_pulse`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** After a kill, only the topic of readings expired. The run then lacked one whole pulse, with
no gap or report.

**Cause.** Any loss made the bridge give its unfinished step up, and guess that the step had closed a whole
period past its horizon. It also forgot a run that the step had started.

**Fix.** The step is repeated with what is left, and [its digest](removed_sensor_wedges_bridge.md) says
whether that came to the same. If so, it is finished exactly. If not, it is given up: the bridge goes on from
the times and the run that the step saved, and sources of events are not live for what they had not closed.

**Cost.** Cursor format 3.

**Test.** `test_after_a_kill_only_what_kafka_lost_is_left_out`, in `tests/kafka/test_restarts.py`, and
`Repetition` in `tests/kafka/losses_test.cpp`.
