# A full log that gets no checkpoint for 3 s releases the frames that a root needs (open)

**Found by.** It is what the fix of [lost frames](lost-frames.md) left.

**How it shows.** In simulation, no root runs, a log node is full, and the archivers' checkpoints do not arrive whole. The archives are
then lost, and no root leads again. It takes a restored copy.

**Cause.** Only the archive frees a full log, so after 3 s the frames go to two archives without a checkpoint.

**Tried.** Nothing beyond that fix, whose file has the designs that were weighed.

**Test.** `EveryCopyLost.OpenBugFramesOutlastAFullLogWithNoCheckpoint`. A root does lead if the log is not full, or if the checkpoints arrive.
