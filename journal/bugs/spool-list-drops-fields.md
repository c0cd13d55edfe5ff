# `spool list --json` left out texts, alarms, units and periods

**Found by.** An independent test of spools and sensors on a running cluster, by a model.

**How it showed.** The text `vanadium` was listed as a null value. The list is the only way to get such batches out.

**Cause.** It wrote only the fields that readings and pulses had at first.

**Fix.** It writes all that a source can state.

**Cost.** None.

**Test.** `test_the_list_has_all_of_what_cannot_be_sent`.
