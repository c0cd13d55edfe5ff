# A reader could start where a full archive stopped, long before its pulse

**Found by.** [The long test](../what-stays-for-good.md#the-hours-test).

**How it showed.** One archiver's memory grew by 28 MB a minute, and in another run leapt to between 0.6 and 1 GB now and then. It sent the exporter six to ten times as much as its partner did.

**Cause.** A node with no entry past the pulse that is sought starts the reader at its last one. That is right for a log node. But a keeper whose disk filled up long ago
did the same, and the reader went through everything since, at the next archiver. That one keeps up to 512 MiB of what was read.
Retention seeks a pulse of the timing stream for each deletion, so each took longer the longer the disk had been full. No answer was wrong.

**Fix.** An archiver that knows that the log has let go of entries past its own end says that a hole hides the place, as it does for a hole in its middle. It also says how far
its own entries fall short of the pulse, so the archive that begins just there can start the reader.
An archiver that has not heard from the log answers as before, since it may have the stream's true end.

**Test.** `ArchiverTest.AReaderStartsNearItsPulseThoughAKeeperFilledUpLongBefore`.
