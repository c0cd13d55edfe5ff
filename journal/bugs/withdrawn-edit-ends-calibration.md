# Withdrawing a planned table ended Python's calibration

**Found by.** Independent test of recent changes to edits and sensors, by a model.

**How it showed.** Python loaded DIFC 3100 over a file's 4200, and 4100 was planned. Putting 4200 back with other
line ends withdrew the plan, and also replaced 3100 with 4200.

**Cause.** Hosts compared tables by their values, but `revise` still compared their keys, which name a file by
its bytes.

**Fix.** It compares by values too.

**Cost.** None.

**Test.** The end of `test_a_table_counts_by_a_banks_values_and_not_by_its_bytes` in `tests/e2e/test_edits.py`.
