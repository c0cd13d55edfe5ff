# A sensor added with `reload --at` stopped the Kafka bridge for good

Filed as `connectors/new_sensor_wedges_bridge`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A bridge was started before the pulse from which its new sensor was in force. It exited at
the first reading, and so did every restart. It is the timing source, so that pulse never came.

**Cause.** The bridge takes the file's sensors, in force or not, and a refused reading was fatal.

**Fix.** That of [the removed sensor](removed_sensor_wedges_bridge.md): such readings are reported and left
out. The first new reading after the change is taken. A repeat of an old one
[was not](added-sensor-never-gets-its-value.md).

**Cost.** See there.

**Test.** `test_readings_of_sensors_that_are_not_in_force_cost_only_themselves`, in
`tests/kafka/test_restarts.py`.
