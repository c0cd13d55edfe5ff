# An export kept a sensor's value after the sensor was removed or given another unit

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** Frames had no value from the change on. The log ended with the last reading, which a reader holds to the run's end.

**Cause** The export made points only of readings.

**Fix** Each sensor that the description lists as ended within the run gets a NaN at that pulse, after the readings that were saved before the order.

**Cost** None. Changes that 8c0f843 made are not listed so, and get no NaN.

**Test** `test_a_reading_ends_where_its_sensor_does`.
