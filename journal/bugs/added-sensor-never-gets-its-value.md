# A sensor added with `--at` had no value until it changed

**Found by** Independent test of the clients and the Kafka bridge, by a model.

**How it showed** Its first reading came before the change and was refused. Thirty repeats later, `in_force`
was still empty.

**Cause** The bridge took the refused reading as passed on, and dropped its repeats. [The first
fix](new_sensor_wedges_bridge.md) had been tested only with new values.

**Fix** The cursor notes that a sensor's last reading was refused, and a repeat of it is then passed on.

**On the way** Forgetting the reading altogether would have let a restart read the sensor's older messages as
new.

**Cost** Nothing.

**Test** `Readings.ARepeatOfARefusedOneIsPassedOnOnce`.
