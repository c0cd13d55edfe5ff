# Deleting a run whose damage had been repaired reported a loss

**Found by.** An independent test of the core, the log and disks, by a model.

**How it showed.** Each of two archives had had two entries of one chunk repaired. After `archive delete`, both said that the entries between those were in no archive, and both kept the run's events on the disk.

**Cause.** A repair writes a small chunk over a large one. The deletion's first pass removed the stretch between two such chunks, judging it by their names.
The second pass should have marked the hole, but the names had gone, and it could no longer tell that the hole was inside. A chunk with a hole is kept as a possible last copy.

**Fix.** A deletion never removes a chunk that overlaps another. It writes those again without their events, as at its edges.
Marking whatever the first pass had removed would have ended the false loss, but not freed the large chunk.

A chunk that had given up all its entries was also never looked at again, so its file stayed until a restart, though repair had replaced it. The index now remembers chunks with holes, and frees each when its entries are held again.

**Cost.** A repaired chunk leaves its entries' heads behind, and cannot be the one that makes room on a full disk.

**Test.** `DeletionTest.AChunkThatWasRepairedInTwoPlacesLeavesNeitherAHoleNorEvents` and `TakingOverTest.AChunkThatWasGivenUpGoesOnceItsEntriesAreHeldAgain`.
