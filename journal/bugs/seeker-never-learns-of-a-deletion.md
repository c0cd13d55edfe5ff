# A reader that sought a deleted pulse waited for good

**Found by.** An independent check of clients' records, by a model.

**How it showed.** A reduction that was ordered during `archive delete --with-lead-in` stayed pending, and so did all
of the instrument's later ones. After such a deletion beside a backfill, no later run's late events were counted.

**Cause.** A seek mostly lands on an entry before a deletion's mark, and the reader then meets the mark by its offset.
If the stream begins with the mark, the archiver's first answer is that this offset is deleted. The reader dropped
every answer that was not about its next offset, and it had none yet.

**Fix.** While a reader seeks, any answer of the present turn is about the place that it seeks. All readers share this
code: reductions, backfills, the late counter, and workers' replays and audits.

That alone would have called some kept pulses deleted, since a seek may end early, on a mark of which no entry passes
the pulse. The reader now seeks again from that mark's end. It too had waited for good.

**Cost.** None. No message changes.

**Test.** `DeletionTest.AReaderThatSeeksAPulseAmongTheFirstEntriesLearnsThatTheyAreDeleted` and
`AReaderThatSeeksAPulseJustPastAMarkBeginsBehindIt`.
