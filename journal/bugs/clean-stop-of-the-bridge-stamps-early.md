# A clean stop of the bridge put the readings of its downtime at its last pulse

**Found by.** An independent test of the bridge, by a model.

**How it showed.** The bridge was stopped by SIGINT for 3 s while the beam went on. Eight readings of a library sensor were 0.6 to 4.1 s early,
in complete frames. After a kill they were right.

**Cause.** The bridge signed timing off, which tells the library that pulses have stopped. The next bridge then declared that time's pulses from Kafka.

**Fix.** Timing stays joined if the instrument has a source of sensors that the bridge does not play. The cursor is settled and the other sources sign off, as before.

**Weighed.** Signing off whenever no pulse is open would be wrong if the beam began during the stop.

**Cost.** With such sensors, timing is silent while the bridge is stopped, as it is while a running bridge has no beam. The last window stays open,
readings wait in their buffer or spool, and `HalvardTimingSilent` fires, until a bridge returns or `source close` signs timing off.
As after a kill, a sensor that flushes or signs off in a stop of over 5 s [still stamps early](readings-that-timing-cannot-place.md).

**Test.** `test_a_sensor_keeps_its_pulses_while_the_bridge_is_cleanly_stopped`. `test_a_run_can_be_stopped_while_the_bridge_is_cleanly_stopped` guards what worked before.
