# Removing a sensor stopped the Kafka bridge for good

Filed as `connectors/removed_sensor_wedges_bridge`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A sensor in `[names]` was removed by `halvard reload`, and published once more. The bridge
exited. The old file was then refused for naming the sensor, and the corrected one for differing from that of
the unfinished step. All detectors stopped.

**Cause.** A refused batch was fatal, and its step stayed in the cursor. Only a fingerprint of the settings
said whether a step could be repeated.

**Fix.** A batch of readings is waited for. If it is refused for a sensor, it goes again without that sensor's
readings, which are reported and noted as an omission. The file may still name a sensor of the first
description.

A step now saves a digest of what it yields for timing and for sources of events. A new bridge works the step
out again, and goes on if the digest is the same, whatever its names and sensors are. Asking the gateway for
the sensors in force was rejected, since the bridge's token need not have `watch`, and the answer could be out
of date.

**Cost.** Cursor format 3, which 8c0f843 refuses. A step with readings waits for one more save, and one more
for each refused sensor. A file that names a sensor which was added and later removed must still be corrected
before a restart.

**Test.** `test_readings_of_sensors_that_are_not_in_force_cost_only_themselves`, in
`tests/kafka/test_restarts.py`.
