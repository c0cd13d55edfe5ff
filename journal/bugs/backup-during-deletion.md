# A deletion during a live backup took a kept run out of the backup

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** Run 2 was deleted while `rsync -a` copied the archive. It exited 24, for files that
vanished, and the copy could not give run 1.

**Cause.** A chunk at a deletion's edge was written again under a new name. `rsync` had listed the old name,
and not the new.

**First attempt.** The manual said to repeat `rsync` until it exits 0, which left the bug open.

**Fix.** The chunk is written to a file beside it, read back, and renamed over it. So its name, its rank among
overlapping chunks and its checksums' salt stay. Two things follow from a name with two versions:

- A backup may pair one version with the other's table. A rewritten chunk always changes its size, which the
  table's name holds, and a reader whose table fails scans a chunk of another size.
- Copying a backup back brings the deleted events back under that name. The list of deletions now has the sizes
  of the edge chunks, and an archiver that finds another size deletes again.

**Cost.** One more field at the end of the `deletions` file. No chunk's format changes. A chunk that has a damaged
entry which no archive can give yet is still replaced under new names, and stays beside them until it is repaired.

**Test.** `RestoreTest.ABackupThatListedItsFilesBeforeADeletionHasTheOtherRuns` and
`ABackupDoesNotBringBackTheEventsAtADeletionsEdges`; on real processes,
`test_a_backup_that_listed_its_files_before_a_deletion_has_the_other_runs`.
