# A viewer that saw the last lost frame before a leap got 410

**Found by.** Reading the code, during the work that made [frame numbers leap](viewer-not-rewound.md).

**How it showed.** Every copy of some frames was lost, and the next frame was a new leader's. A viewer that had seen them all resumed, and was
put back before the loss, where it gets 410 though it lacks nothing. It was shown by a unit test, and not with real processes.

**Cause.** Only the lost commits held their leap, so the gateway could not tell which of them a number stood for.

**Fix.** A leader's first commit also holds the leap of the commit before it.

**Weighed and dropped.** Putting the viewer after the loss would hide it from one that did miss frames. Taking the leap from before the
loss fails if the leader changed within it.

**Cost.** One byte of each commit.

**Tests.** `FrameNumbers.FindTheLastLostCommitThoughALeapFollowsIt` and `EveryCopyLost.OfALeadersFramesLeavesTheirLastNumberInTheNextLeadersFirst`.
