# A retirement raced with the run before it, and with the next

**Found by.** An independent check of clients' records against the promises, by a model.

**How it showed.** A run was stopped 30 ms after a reload had begun to retire its lagging source. The reload succeeded, and the run got none of that source's 1,200 events.
And a run that began just after a retirement had that source's events for about 5 s.

**Cause.** The host held the source's watermark against the last run that had ended, while another still went on. We had thought that a whole run would have to fit between that question and the order.
As for the next run, only an ingest that had been started with the new makeup signed retired sources off.

**Fix.** The order names the end that it was checked against, and is refused if a run has ended since. The old ingests work the new makeup out from the log, and sign the sources off at once.

**What stays.** The sign-off is in another stream than the order, so it comes one commit later. Events that were saved by then are tallied in their pulse's run.

**Cost.** Such a reload must be given again.

**Test.** `Joins.NoSourceIsRetiredIfARunHasEndedSinceItWasChecked` and `ARetiredSourceIsSignedOffBeforeTheIngestsAreReplaced`.
