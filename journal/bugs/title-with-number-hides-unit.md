# A table titled "bank 1 (cm)" was read as metres

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** `check` passed, and a peak of 1.27 angstrom was at 0.13. A comment between or below the rows
that said cm was passed over too.

**Cause** [The earlier fix](table-text-passed-over.md) excused a unit after a number, as in "5 mm tubes", but
had turned brackets and commas into spaces first. And it read only the lines above the first row.

**Fix** Only a unit that follows a number directly is excused. Every comment is read.

**On the way** "bank 1 cm" still passes, as nothing tells it from a measurement.

**Cost** Nothing.

**Test** `PixelFile.NoOtherUnitPassesForMetres`.
