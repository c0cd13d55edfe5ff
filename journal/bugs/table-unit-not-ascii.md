# Units with letters outside ASCII were taken for metres

Filed as `inputs/table-unit-not-ascii`.

**Found by** Independent test of input files and tables, by a model.

**How it showed** `x (µm)`, `x (мм)` and `x (毫米)` were read as metres. `ΔDIFC` was taken for DIFC.

**Cause** Such letters were dropped before headings were compared, to let `µs/Å` pass.

**Fix** They are kept, and only µ and Å have ASCII spellings.

**Cost** Nothing.

**Test** `NoOtherUnitPassesForMetres` in `tests/instrument/pixel_file_test.cpp`.
