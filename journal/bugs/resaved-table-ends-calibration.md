# Saving a table again ended a calibration

Filed as `inputs/resaved-table-ends-calibration`.

**Found by.** Independent test of input files and tables, by a model.

**How it showed.** Two banks shared a table, and Python had calibrated the first. Editing the second's rows,
or saving the file with other line ends, and reloading moved the first bank's peak from 2.000 to 1.332.

**Cause.** A part was identified by its keys, which name the kept copy of the whole file by its bytes.

**Fix.** Parts are compared by their other keys and the hash of the bank's own values. A part whose values are
the first description's counts as the first description's.

**Cost.** An edited instrument's tables are read once more at each start and reload.

**Test.** `test_a_table_counts_by_a_banks_values_and_not_by_its_bytes` in `tests/e2e/test_edits.py`.
