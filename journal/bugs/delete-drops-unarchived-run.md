# Deleting other events on a full archive destroyed a run

Filed as `storage/delete-drops-unarchived-run`.

**Found by.** An independent test of storage under faults, by a model.

**How it showed.** The archive filled during run 1, so its last pieces were only on log nodes. After `archive
delete --outside-runs` and a higher limit, 2,800 of its 5,000 pieces were nowhere.

**Cause.** A restarted archiver searched the source's records backwards for its place. It met the deleted
stretch, took every earlier record for lost, and released their pieces unarchived.

**Fix.** A reader is now told how far a gap reaches, and whether it was deleted or lost. The stripe's index
passes a gap only forwards, and goes on searching below it. Pieces whose records were deleted get one entry
that stands for them, so they are not reported as lost.

**Cost.** The log's `Missing` message has two more fields.

**Test.** `Unarchived.DeletingLaterEventsReleasesNoEarlierPiece` and
`StripeIndexTest.ItKeepsThePiecesBeforeAnyStretchThatIsGone`.
