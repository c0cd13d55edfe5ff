# An upgraded cluster did not start if a bank had been edited and a table failed the new rules

**Found by** Independent test of the changes to edits, tables and tokens, by a model.

**How it showed** A table with a column `status` had been reloaded under 8c0f843, and `up` exited.

**Cause** [Earlier rules](table-text-passed-over.md) were kept only for the first description. This was
foreseen, and wrongly left to an upgrade step.

**Fix** A table whose copy an earlier version kept is read by that version's rules too.

**Cost** A host with an empty disk has no such copy, and needs the table corrected.

**Test** `RecordedDataKeepsTheReadingsOfVersion2` in `tests/instrument/pixel_file_test.cpp`.
