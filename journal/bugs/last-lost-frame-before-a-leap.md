# A viewer that saw the last lost frame before a leap gets 410 (open)

**Found by.** Reading the code, during the work that made [frame numbers leap](viewer-not-rewound.md).

**How it shows.** Every copy of some frames is lost, and the next frame is a new leader's. A viewer that has seen them all resumes, and is
put back before the loss. By reading, it then gets 410, though it lacks nothing. It has not been shown with real processes.

**Cause.** Only the lost commits held their leap, so the gateway cannot tell which of them a number stands for.

**Tried.** Nothing. Putting the viewer after the loss would hide it from one that did miss frames.

**Test.** `FrameNumbers.OpenBugFindTheLastLostCommitThoughALeapFollowsIt`, which shows the wrong place.
