# A deletion that a restore undid hit the next run of that number

Filed as `restore/undone-deletion-returns`.

**Found by.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** Run 2 was deleted, and log and etcd were restored to before it. The new run 2 could not be
read: its events "were deleted by root".

**Cause.** Only an archiver that set entries aside forgot deletions. A spare has none, and handed the order
back to the others. Recount then matched it by the run's number alone.

**Fix.** A deletion names a landmark: the offset and checksum of a timing entry by which its pulses had
passed. At its start an archiver looks for that in the log, and neither acts on its list nor shares it before.
Recount also compares the pulses, which covers orders that earlier versions gave.

**Cost.** The `deletions` file has one more field for each order.

**Test.** `RestoreTest.ADeletionThatARestoreUndidIsForgottenEvenIfItsPulsesRecur` and
`ADeletionOfOtherPulsesIsNotThatOfARunWithItsNumber`.
