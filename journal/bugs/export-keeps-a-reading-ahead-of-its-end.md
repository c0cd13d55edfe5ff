# An export kept a removed sensor's last reading if that was ahead of timing

**Found by** Independent test of recent fixes, by a model.

**How it showed** A reading was saved for pulse 665, and the sensor was then removed at 660. Frames had nothing in force, and the log ended with that reading.

**Cause** The [NaN that ends a log](export-keeps-an-ended-reading.md) was put only at the change's pulse.

**Fix** Another follows the last reading from before the order.

**Cost** None.

**Test** `test_a_reading_that_was_ahead_of_timing_ends_with_its_sensor`.
