# Archives of another history passed for the log's

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** An older copy was restored and given a run 2. Then a later copy was restored, with those
archives left in place. Recount and export gave the undone run 2, of 899,023 events, for the cluster's, of
400,813.

**Cause.** The archives ended before the log's first entry, so no entry could be compared.

**Fix.** Recount and export hold the run that they have read against the running cluster's record of it, and
refuse if the two differ.

**Still open.** The archivers keep and serve such entries, and `archive check` shows only the hole behind
them. A run whose record is itself read from those archives passes. Entries would have to name their history,
which they do not. The manual says that only archives which went on from the copy may stay.

**Cost.** None.

**Test.** `test_archives_of_a_shorter_history_do_not_pass_for_the_clusters`, in `tests/e2e/test_restores.py`.
`RestoreTest.OpenBugAnotherHistoryThatEndsBeforeTheLogBeginsIsSetAside` shows the rest.
