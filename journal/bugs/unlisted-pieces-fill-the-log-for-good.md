# Pieces sent while ingest was away filled the log for good

Filed as `storage/unlisted-pieces-fill-the-log-for-good`.

**Found by.** An independent test of storage under faults, by a model.

**How it showed.** Both ingests were away for 35 s, with a small log. Afterwards 46 of 630 pulses were saved,
and no more.

**Cause.** Pieces leave the log only once a record lists them, and ingest held even a bare list until the log
had room.

**Fix.** A list of pieces may take the log's reserve. An inline batch at the head of the queue could still
have waited behind them, so unsettled pieces now take at most half of a log, and one instrument's a quarter.
That also ends a known limit: a source that sent pieces with far-off numbers could hold the room of other
instruments until its life ended.

**Cost.** Past that share, batches go inline, which is slower.

**Test.** `Unlisted.PiecesThatHaveFilledTheLogAreStillListed` and
`PieceServer.PiecesThatAreNeverListedTakeAQuarterOfTheLogAtMost`.
