# Copying a backup back destroyed a later run, while every check passed

Filed as `restore/restore-shortens-chunks`.

**Found by.** Two independent tests by models, one of restores and one of storage under faults. The second
named it `restore-truncates-chunk-unnoticed`.

**How it showed.** A live `rsync` backup was copied back to one keeper at a time, with a clean status and
`archive check` between. A later run could then not be recounted.

**Cause.** The backup's short chunk overwrote the finished one, whose table stayed. The archiver believed the
table's name, so only the scrub could notice.

**Fix.** At its start an archiver compares each chunk's size with its table's, and scans those that differ.
What it then lacks is reported and copied. Two leads of the same tests are mended with it. Damage that was
found was forgotten by a restart, so the chunk now loses its table. Chunk numbers began again on a new disk,
so that one chunk could overwrite or outrank another in a backup; they now begin at the time.

**Cost.** An archiver opens every chunk once at its start.

**Test.** `RestoreTest.AChunkThatABackupShortensIsNotClaimedWhole`,
`DamageThatWasFoundIsStillKnownAfterARestart` and `ABackupThatSpansTheReplacementOfADiskStaysGood`.
