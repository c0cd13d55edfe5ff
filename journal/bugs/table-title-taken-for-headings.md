# A title with the word "pixel" was taken for the headings

Filed as `inputs/table-title-taken-for-headings`.

**Found by** Independent test of input files and tables, by a model.

**How it showed** `DIFC for each pixel` above a good table got it refused, for a false cause.

**Cause** The first line with an id heading among its words won.

**Fix** Of all such lines above the first row, the reader takes one that the row fits, and then the one with
most of the wanted columns.

**On the way** Taking the last such line fails on a comment under the headings, and counting known words fails
on this very title.

**Cost** Nothing.

**Test** `ATitleIsNotTakenForTheHeadings` in `tests/instrument/pixel_file_test.cpp`.
