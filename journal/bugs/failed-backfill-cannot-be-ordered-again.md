# A backfill that failed was only logged, and could not be ordered again

**Found by.** A reading of the code during an independent check of clients' records, by a model.

**How it showed.** With a chunk of the run missing from the archives, a backfill never came, and only the root's log
said why. By the code, the same order was then accepted and did nothing, even with the chunk back.

**Cause.** Ingest keeps a binning whose order changes nothing, unless it knows that the binning lacks a backfill. The
root never told it that one had failed.

**Fix.** Before it drops a backfill, the root gives ingest a note. The history of orders shows that as
`abandon_backfill`, with the cause, and ingest lists the binning as lacking its backfill. If no ingest takes the note,
the backfill is tried again for as long as its run goes on. A run that has ended does not wait for the note.

**Cost.** No format changes. An ingest of an earlier release lists the note, but does not heed it.

**Test.** `test_a_backfill_that_failed_is_in_the_history_and_can_be_ordered_again`.
