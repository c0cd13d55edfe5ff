# The Kafka publisher waited for ever for frames that were lost

**Found by** A lead from a review of recent changes, reproduced by a model.

**How it showed** A publisher had fallen behind, and both archives lost the frames that it had yet to publish. It never published again.

**Cause** A picture of lost frames got 503, which it [waits out](publisher-drops-windows-in-an-outage.md). After a restart of the gateways the frames themselves
got 410, which it also tried again. Python's `windows()` waited out the 503 in the same way.

**Fix** Such a picture gets 410, as lost frames do. The publisher logs what it leaves out, and after lost frames goes on with those that a
gateway holds. A read of the past that shares another's reader no longer fails at a loss that lies before its own start, since a 410 is final.

**Cost** Windows between a loss and the oldest frame that a gateway holds are not published either.

**Tests** `test_the_publisher_goes_on_past_frames_that_are_lost`, `PastFrames.AreGoneOnlyForAReadThatNeedsTheLostOne`.
