# One reading with an earlier time made the export redate all that followed

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** A sensor's readings came 0.5 s after they were taken, five a second. After one that was dated 50 ms before its
predecessor, all later ones were 0.5 s late in the export.

**Cause** An [earlier fix](restated-reading-is-exported-before-the-replays.md) gave such a reading its pulse's time, and compared the next
with that new time. So each move caused the next.

**Fix** A time that is only a pulse's gives way to the next reading's own, if that is in order with the other readings' own times.

**Cost** The odd reading may then have the time of the next, and so no duration.

**Test** `test_readings_of_one_pulse_are_exported_as_they_were_saved[one of many]`.
