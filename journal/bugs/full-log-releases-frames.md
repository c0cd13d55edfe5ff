# A full log that got no checkpoint for 3 s released the frames that a root needs

**Found by.** It is what the fix of [lost frames](lost-frames.md) left.

**How it showed.** In simulation, no root ran, a log node was full, and the archivers' checkpoints did not arrive whole. The archives were
then lost, and no root led again. It took a restored copy.

**Cause.** Only the archive frees a full log, so after 3 s the frames went to two archives without a checkpoint.

**Fix.** No frame goes without one. Events and all other streams are still released, and the archivers keep trying. After 5 s they report it.

That would have stopped an instrument for good if a checkpoint could never be saved, as one of over 256 MiB could not: it
fitted no message. The runs and windows that wait for a silent source can make one that large. So a checkpoint of over 64 MiB now
goes in parts. A save with parts is repeated until it is whole or overtaken, since new starts would push out the last whole one's.

**Weighed and dropped.** Room that is set aside for checkpoints. They are outside the log's limit and overwrite their own files, and the
log leaves 256 MiB of the disk free. Where others have taken that too, the log takes nothing until they give it back.

**Cost.** While no checkpoint can be saved, new frames gather in the log. A checkpoint with parts has format 2, which 8c0f843 passes over.

**Tests.** `EveryCopyLost.OfFramesLeavesAFullLogThoseThatNoCheckpointCovers`,
`EveryCopyLost.IsGuardedAgainstByAFullLogThatSaysWhyAndGoesOnWithTheNextCheckpoint` and `LargeCheckpoints`.
