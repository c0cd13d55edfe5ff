# `histogram csv` printed partial counts without a word

**Found by** Independent test of the connectors and downloads, by a model.

**How it showed** A script got counts that lacked a bank.

**Cause** Only the download's file name said `partial`, and the command printed the body.

**Fix** It says so on the standard error. The counts of a run that is going on are rightly partial, so it
still prints them.

**Cost** Nothing.

**Test** `test_a_partial_csv_says_so` in `tests/e2e/test_answers.py`.
