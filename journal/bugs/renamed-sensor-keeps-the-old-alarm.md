# A sensor with a new name in Kafka kept the old one's disconnection

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** `[names]` moved `temperature` from an unplugged cryostat to a furnace. None of the furnace's readings was saved, and nothing was reported.

**Cause** The cursor kept each sensor's faults and last reading by Halvard's name alone.

**Fix** 16 bits of that key now come from the sensor's names in Kafka. If they differ, the state is dropped, and the sensor has no
value until its next reading. A state that an earlier release saved is kept.

**On the way** Reading the topic again for the new name's last value would bring every other sensor's old readings back as late.

**Cost** None in the cursor's size.

**Test** `Readings.OfAnotherNameInKafkaLeaveNothingBehind`.
