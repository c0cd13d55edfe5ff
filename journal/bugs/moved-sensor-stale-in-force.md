# A moved or removed sensor's reading stayed in force

Filed as `runs/moved-sensor-stale-in-force`.

Also found as `removed-sensor-stays-in-force`.

**Found by.** Independent test of runs, calibrations and counting, by a model.

**How it showed.** After a sensor moved to another source, `in_force` flipped between its old and new values.
After a removal the value stayed, and passed to a new sensor of that name with another unit.

**Cause.** The frame state kept each source's last reading of every name, and every frame listed them all.

**Fix.** Before the first frame of a new description, the root commits which sensors end and begin. A frame
lists a reading only if its sensor exists at that window and has not ended since the reading.

**Weighed and dropped.** Erasing the readings at the change. A source that is behind still fills in earlier
windows, which need them.

**Cost.** `Commit` and the frame state each gain a last field.

**Test.** The first two tests of `tests/e2e/test_sensor_changes.py`.
