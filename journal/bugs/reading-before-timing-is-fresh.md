# A reading from before timing's first pulse counted as fresh

**Found by.** An independent test of spools and sensors on a running cluster, by a model. The reading without a time was found by a model while it fixed this.

**How it showed.** A probe read once, 10 s before pulse 0. With `stale_after_s = 5`, its value was in force for 5 s.

**Cause.** The root saw a standstill only after an earlier pulse, and took an unknown earliest pulse for pulse 0. A reading without a time of its own was dated by the record that placed it,
which is written only when timing goes on. So it was fresh after any standstill.

**Fix.** Timing stands before its first pulse too. A reading with no earliest pulse is at least as old as its time says. The ingest records each reading's moment on timing's clock, from the
meetings that place it, so no wall clock matters.

**Cost.** Each placed reading takes 8 bytes more in the log.

**Test.** `ASensor.GoesStaleBeforeTimingsFirstPulse`, `ASensor.IsAsOldAsItsOwnTimeSaysIfItHasNoEarliestPulse` and `AReadingOfAStandstill.*`.
