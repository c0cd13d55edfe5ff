# After a sensor's unit changed, even a new bridge dropped its repeated reading

**Found by** Independent test of the clients and connectors, by a model, as a lead.

**How it showed** A new unit ends the reading in force. The forwarder's repeats were dropped, so the sensor had no value until it changed.

**Cause** The cursor said that the reading had been passed on.

**Fix** A bridge that starts with other sensors, units or sources than the last one passes each sensor's next repeat on.

**On the way** A running bridge knows the sensors only as they were at its start, so it must be restarted. Giving the last reading
again unasked might put a number of the old unit under the new one.

**Cost** One repeat of each sensor, and 9 bytes of the cursor.

**Test** `Readings.AreRepeatedOnceAfterTheirUnitHasChanged`.
