# An export gave 300 mK as 300 K

Filed as `connectors/export_mislabels_unit`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A sensor's unit went from K to mK by `halvard reload` during a run. Its log had `[0.3,
300.0]` in K.

**Cause.** The whole log was labelled with the unit at the run's first pulse. The reading in force at a run's
start had the same fault if the unit had changed between that reading and the run, which was found while
fixing it.

**Fix.** Each reading has the unit of the description at its own pulse, which for the one before the run is
looked up in the timing stream. Readings in another unit than the run's first go to `SENSOR_in_UNIT`, and a
log has a NaN where the sensor goes on in another. Converting was not tried: units are free text.

**Cost.** Where the description was ever changed, an export reads one more stretch of the timing stream for
each sensor.

**Test.** `test_each_reading_is_exported_in_the_unit_of_its_own_pulse`, in
`tests/nexus/test_export_faults.py`.
