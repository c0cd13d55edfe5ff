# `archive check` passed streams that it could not check

**Found by.** A lead from reading, by an independent test of restores, by a model.

**How it showed.** Half a second after the archivers had restarted, lost stripes were left out of the check.

**Cause.** An archiver that has not heard from the log said that nothing had left it. A stream whose archivers
were all silent was not looked at.

**Fix.** Archivers say whether they have heard from the log. The check waits 5 s for that, names each stream
that it could not check, and exits 1.

**Cost.** None.

**Test.** `test_a_check_that_could_not_look_is_not_clean`, in `tests/e2e/test_restores.py`.
