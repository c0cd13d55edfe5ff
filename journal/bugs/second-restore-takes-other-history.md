# Archives of another history passed for the log's

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** An older copy was restored and given a run 2. Then a later copy was restored, with those
archives left in place. Recount and export gave the undone run 2, of 899,023 events, for the cluster's, of
400,813.

**Cause.** The archives ended before the log's first entry, so no entry could be compared.

**First attempt.** Recount and export hold the run that they have read against the running cluster's record of it, and
refuse if the two differ. That stays, but the archivers still kept and served such entries, and a run whose record
was itself read from them passed.

**Fix.** Histories part only where the whole cluster was stopped. So after each start an archiver saves the checksums of the
first entries that it takes, ever further apart, beside the snapshots on the log nodes, which a restore puts back with the log.
An archive that no entry links to the log is compared with those, and set aside from the first that differs.

**Cost.** One more blob for each stream but the stripes, written up to 16 times after a start. A parting from before this
version has no marks, nor has one whose log disks have all been replaced, and then only the first check holds. Entries
before the first mark that differs stay, which can be as many as were not yet archived at the stop.

**Test.** `RestoreTest.AnotherHistoryThatEndsBeforeTheLogBeginsIsSetAside`, `OfAShorterHistoryWhatCameBeforeTheRestoreStays` and
`AnOldBackupOfTheLogsOwnHistoryIsNotSetAside`; on real processes, `test_archives_of_a_shorter_history_do_not_pass_for_the_clusters`.
