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

**A file that was up to date** If it gained late events only after the backup, the exporter saw that it had changed, could not write another, and left the record alone. A supplement fared alike.
Now every job of a run without its events looks at the files that the record names. If one's label has more, the record gets its present size and checksum, and counts no more events as filed than before.

**Equal numbers** Five undone late events passed for five others that were deleted with `--yes` before any file had them. The label now says when the newest of its late events was saved.
A file from before a restore is older than any batch that came after it, so it is not taken to have that batch. This trusts that the clock is later after a restore than before, as frames' numbers do.
A checksum of each batch would need no clock, but would grow with a trickle of late events. A file of an earlier release has no such label, and still goes by its numbers.

**Tests** `test_a_restored_record_describes_the_newer_file_of_a_deleted_run` and `tests/e2e/test_restored_files.py`.

The same reading gave three leads, all true: [a hold for a dead source](hold-for-a-dead-source.md), [late batches without a checksum](restored-log-brings-deleted-events-back.md#three-more-ways-back) and [a blocked supplement](write-off-blocks-a-supplement.md).
