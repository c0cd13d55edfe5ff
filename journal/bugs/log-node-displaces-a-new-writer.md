# With a slow etcd, log nodes and roots took two streams from each other for ever

**Found by** `SlowSyncs.LetEveryFrameCompleteThoughEveryWriterRestarts`, once a change to the archive drew other delays from its seed. One seed of 25 then showed it.

**How it showed** With etcd's syncs at 1 s, no root led for as long as we ran it, which was 600 s. Each took over, and was fenced 2 s later.

**Cause** A log node takes over a stream whose writer has gone, to finish it. It judged by its own view, in which that claim had been silent.
But like any writer it then claimed the epoch after whichever it found in etcd, even a root's that was a second old. That root gave up both its streams, which
left the other one half taken over. A log node came to finish that one just as the next root had claimed it.

**Fix** A log node claims only from the claim that it has found silent. If etcd has a later one, it tells the stream's nodes of that, and their wait begins again.
A time limit on the node's claim had been meant to prevent this, but it grows with etcd's delay.

**Test** `SlowRejoinTest.DisplacesNoWriterThatCameMeanwhile`.
