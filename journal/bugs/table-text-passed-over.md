# A table that said `mm` in a column or comment was read as metres

Filed as `inputs/table-text-passed-over`.

**Found by** Independent test of input files and tables, by a model.

**How it showed** A `unit` column of `mm`, a commented row of units, an offset of `1,5%` and a mask of `WAHR`
all passed `check` and were ignored.

**Cause** An unknown column was refused only for a bare number or an English yes, and comments were never
read.

**Fix** An unknown column is refused for anything but 0, no or nothing. A `unit` column must name the unit
that is applied. A title or comment above the rows that names a rival unit is refused, unless the heading
states its own or the word follows a number. Lengths have the limit that `distance` has.

**On the way** A list of other languages' words for yes was considered and dropped: it can never be whole.

**Cost** A table with free text under an unusual heading must now head it `note_...`. Kept tables need a third
set of rules, since data was recorded under the second, and `up` reads each table three times.

**Test** `NoOtherUnitPassesForMetres`, `WhatIsWrongOrAmbiguousIsNamed` and
`RecordedDataKeepsTheReadingsOfVersion2` in `tests/instrument/pixel_file_test.cpp`.
