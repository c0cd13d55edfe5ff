# A deletion took the late events that a backfill still needed

**Found by.** An independent check of clients' records, by a model.

**How it showed.** A run with 240,000 late events gained a backfilled histogram, and was stopped and deleted. That
histogram's late part stayed at 120,000 for good.

**Cause.** A backfill's late events are counted after it, and the audit does not wait for them. The command waited
only for the audit, and took all late events that the run's late part had counted once.

**Wrong guess.** That it was enough to read the backlog of late events after the wait. The backlog limits only the
watermarks that an order covers, and the order also covers every entry that the late part has passed.

**Fix.** No deletion's bound, by hand or by retention, covers a source whose late events a histogram lacks. The command
asks that anew for each order, and first waits for those events to be counted. Full disks may hold that up, so after
30 s without progress it deletes the rest, keeps those and says so. `--abandon-backfills` then takes them too.

**Cost.** A deletion just after a backfill takes longer.

**Test.** `ExportCoverTest.CountedLateEventsAreSparedUntilABackfilledHistogramHasThem`; on real processes,
`test_a_deletion_waits_until_a_backfill_has_its_late_events`.
