# A reader waited for good for an entry that was not coming

**Found by** The log's long simulation runs, repeated by a model: seed 2104837, one in the first 10,000.

**How it showed** After the storm a reader stayed at entry 88 of 92, which the archive had. The log node that
served it answered pings, and nothing else.

**Cause** A member that lacks an entry holds its readers back while it expects that entry from the writer, so
that nothing passes a full port twice. The expectation lapses with time, but only news of the stream made the
node look again. On a stream that had gone quiet there was none. The reader did not leave a node that was
alive for an archiver. It came with the fixes for overloads, after 8c0f843.

**Fix** The node looks again when the expectation lapses.

**On the way** Seed 2104838 failed with the same trace, which looked like a fault of the seeding. Each builds
the same other cluster, to take a disk from. A lazy reader's release point was suspected first.

**Cost** Nothing.

**Test** `AReaderService.GivesUpAnEntryThatAQuietWriterNeverSends`, in `tests/log/reader_service_test.cpp`.
