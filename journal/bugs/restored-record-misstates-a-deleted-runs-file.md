# After a restore, a deleted run's record misstates its file

**Found by** An independent test of the fixes to restores, by a model.

**How it showed** A run gained five late events, and the cluster was backed up before its file was written again. The file was then rewritten, the run deleted, and the backup restored under the newer archives.
The record kept the old file's size, checksum and `late: 0`, and gained an empty supplement. `archive delete` said that the good file had changed. No event is lost.

**Cause** `write_run_file` turned an amendment of a deleted run into a supplement, and never looked at the first file again.

**Fix** If the supplement would be empty, the exporter looks for a file of the run whose label has all the deleted late events. It records that file instead.

**Cost** The recorded checksum is that of the file as it is found, since the restore has undone the first. The record does not call it recounted.

**A fuller file** An independent test of this fix, by a model, sent three more late events after the backup. The file then had eight and the restored run five, and only a label with the run's own numbers was taken.
Now a deleted run takes a fuller one too. The record shows all eight, but only five count as filed, so later ones still get a supplement.

**A false lead** The label is trusted, but retention deletes nothing on its word, since such a file is never called recounted.

**What is open** Known only from reading: if the file had all the run's late events at the backup, and gained more after it, the record keeps the older size. And labels have only numbers, so undone late events can pass for others that were deleted with `--yes` before any file had them.

**Test** `test_a_restored_record_describes_the_newer_file_of_a_deleted_run`.

The same reading gave three leads, all true: [a hold for a dead source](hold-for-a-dead-source.md), [late batches without a checksum](restored-log-brings-deleted-events-back.md#three-more-ways-back) and [a blocked supplement](write-off-blocks-a-supplement.md).
