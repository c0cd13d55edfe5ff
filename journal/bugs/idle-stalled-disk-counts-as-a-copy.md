# With no source connected, a stalled or failed archive disk got no spare

**Found by.** An independent test of the changes to hosts and the archive, by a model.

**How it showed.** With the sources signed off and a keeper's disk frozen, `status` was clean, `archive check`
exited 0 and the spare copied nothing. With I/O errors the check failed, but the spare still copied nothing.

**Cause.** The [earlier fix](failed-disk-counts-as-a-copy.md) judged a disk only by the writes of new entries.

**Fix, in part.** A scrubbing read that takes over 10 s, or a repair write that fails for another cause than a full
disk, also makes the disk count as no copy, and `status` says so.

**Cost.** A disk whose reads hang for 20 s starts a copy of its archive to the spares.

**Still open.** The finder's frozen file system still reads, so scrubbing does not hang on it, as had been
guessed. It counts as a copy until the next write. Its entries can be read meanwhile. Noticing it takes a
regular trial write, which was not tried, for lack of time to test it.

**Test.** `CopiesTest.ADiskThatHangsIsNoticedWithNothingToWrite` and `ADiskThatFailsARepairCountsAsNoCopy`.
`OpenBugAnIdleDiskThatOnlyReadsIsReported` is expected to fail.
