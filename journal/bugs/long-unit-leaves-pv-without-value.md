# A PV in "Angstrom" never gave its sensor a value

**Found by** Independent test of EPICS and scans, by a model.

**How it showed** No value was saved, and the omission said that the PV was in 'Angstro'.

**Cause** `DBR_CTRL_DOUBLE` carries seven bytes of a unit, and the cut text was compared as if it were whole.

**Fix** A unit of exactly seven bytes may be cut, so the record's `EGU` is watched too, and the sensor has no value until that has come.
A server with no such field gets 2 s, and seven bytes are then compared. A unit that is not UTF-8 is read as Latin-1, which mends "°C", and "millibar" is known.

**On the way** Comparing only the beginning is simpler, but takes "degrees/s" for "degrees", as the old code did, and cannot match "milliba" with "mbar".
Watching `EGU` for every PV would search the network for ever for records that have none.

**Cost** One more channel, and up to a quarter of a second more before the first value, for such PVs only.

**Test** `test_a_unit_of_over_seven_bytes_is_compared_whole`, and three tests of `APv` on units.
