# A node waited for good for the rest of a follower's window

**Found by.** An independent check of clients' records, by a model, from reading. The test below then showed it in simulation.

**How it showed.** A node read the log alone and also listened to its follower. The follower gave a window's first part and was paused. The node folded nothing more, and without stand-ins no frame was complete.

**Cause.** Only the way that has begun a window may go on with it. The timer that ends this wait also opens the next way, and so did not run once the node read alone.

**Fix.** A node that reads alone gives a follower a limited time for each next part, and then begins the window again by itself.

**Test.** `OneMachineWithoutStandIns.ANodeThatAlsoReadsAloneGoesRoundAFollowerThatStopsInMidWindow`.
