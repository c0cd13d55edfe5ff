# Runs whose events were deleted were listed as kept

Filed as `restore/deleted-run-listed-as-kept`.

**Found by.** An independent test of backups, restores and upgrades, by a model. It named the second case
`upgrade-lists-deleted-as-kept`.

**How it showed.** After an interrupted `archive delete`, and for every run that version 0.1 had deleted, `run
list` said `kept` while recount said that the events were deleted.

**Cause.** Only the command wrote the catalogue's note, as its last step.

**Fix.** The archivers of the catalogue look at each deletion's run, at their start and after each change, and
write the note if it is missing.

**Cost.** At its start such an archiver reads the record of each deleted run.

**Test.** `CatalogueTest.TheArchiversDeletionsAreNotedOnceTheirRunsPulsesAreKnown`, and
`tests/e2e/test_upgrade.py`.
