# A log of changes that listed a long veto vetoed the rest of the run

**Found by** Independent test of the fixes to files and clients, by a model.

**How it showed** A veto over half the run, listed pulse by pulse, left 8 counts for 1,000.

**Cause** A log that covered half the pulses was taken for one of each pulse, even if nearly all its entries
were vetoes. See [the fix before](repeat-in-veto-log-vetoes-the-run.md).

**Fix** Unless every pulse has an entry, only those that do not veto count towards that half.

**Cost** Nothing.

**Test** `test_a_log_of_changes_may_repeat_a_value`.
