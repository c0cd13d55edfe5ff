# A mistyped number deleted the run under way while the ingests were paused

**Found by** Independent test of recent changes to deletions, by a model.

**How it showed** An archive was at its limit, the log had room, and both ingests were paused. `archive
delete` of the open run took its events, and said that the disks kept it from being stopped.

**Cause** The [fix for a run that fills the disk](full-disk-run-cannot-be-stopped.md) took any failure of an
order for a full log.

**Fix** Before and after the order that fails, an ingest must answer, and two log nodes must say that they
have no room for events.

**Cost** Nothing.

**Test** `test_a_run_under_way_is_not_deleted_because_the_ingests_are_paused`.
