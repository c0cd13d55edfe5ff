# A row that was too wide passed if its last cell was empty

Filed as `inputs/table-row-too-wide`.

**Found by** Independent test of input files and tables, by a model.

**How it showed** `1,5,000.75,` under `id,difc,comment` gave a DIFC of 5.

**Cause** Empty cells at a row's end were dropped before its width was compared.

**Fix** A row with more cells than the headings is refused if commas cut it and a column that is not applied
holds a number, since that may be the rest of a number that was cut in two.

**On the way** The report proposed to refuse every wider row. That would refuse the many scripts that end each
row with a comma, whose tables have one reading. A cut number in a row of the right width still cannot be told
from a comment.

**Cost** Nothing.

**Test** `WhatIsWrongOrAmbiguousIsNamed` in `tests/instrument/pixel_file_test.cpp`.
