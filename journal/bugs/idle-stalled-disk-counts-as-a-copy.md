# With no source connected, a stalled or failed archive disk got no spare

**Found by.** An independent test of the changes to hosts and the archive, by a model.

**How it showed.** With the sources signed off and a keeper's disk frozen, `status` was clean, `archive check`
exited 0 and the spare copied nothing. With I/O errors the check failed, but the spare still copied nothing.

**Cause.** The [earlier fix](failed-disk-counts-as-a-copy.md) judged a disk only by the writes of new entries.

**First attempt.** A scrubbing read that takes over 10 s, or a repair write that fails for another cause than a full
disk, also makes the disk count as no copy. That mended only the I/O errors: a frozen file system still reads, so
scrubbing does not hang on it, as had been guessed.

**Fix.** Each archiver also writes and syncs one block every 10 s, in the room that it holds back for deletions. If that
fails or hangs, the disk counts as no copy, `status` says so, and the spare stands in.

**Cost.** 4 kB written every 10 s. A disk that hangs for 20 s starts a copy of its archive to the spares.

**Test.** `CopiesTest.ADiskThatHangsIsNoticedWithNothingToWrite`, `ADiskThatFailsARepairCountsAsNoCopy` and
`AnIdleDiskThatOnlyReadsIsReportedAndGetsASpare`.
