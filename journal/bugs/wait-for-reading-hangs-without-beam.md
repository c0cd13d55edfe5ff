# With no hold, wait_for_reading did not take the last reading while the beam was off

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** The newest frame had 300 in force, and the wait for 300 timed out.

**Cause** It read only the frames that came after the call, and empty skipped windows are not published.

**Fix** If no frame comes for a second, or two windows, it looks at the newest window. That must be complete,
and not from before a change of the sensor.

**On the way** Looking at the newest window at once would be quicker, but a reading that is on its way could
then be missed.

**Cost** Nothing.

**Test** `test_without_beam_the_last_reading_counts_unless_its_unit_has_changed`, in
`python/tests/test_instrument.py`.
