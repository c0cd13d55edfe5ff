# Restoring a backup brought deleted events back for good

Filed as `restore/restored-backup-undeletes`.

**Found by.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** A backup from before a deletion was copied to an archiver that had since been emptied. It
kept all of the deleted run, and deleting again freed nothing.

**Cause.** The empty archiver had learnt the deletion from its partner and marked it as done. An order was
carried out only once.

**Fix.** The list of deletions also says what the archiver held when it last carried them out. A stream that
has gained older entries by its next start is walked again for every order.

**Cost.** The `deletions` file has one more field.

**Test.** `RestoreTest.ABackupFromBeforeADeletionDoesNotUndoIt`.
