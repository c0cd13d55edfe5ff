# One bad sector hid its whole chunk from every later process

**Found by.** Independent test of the log and the disks, by a model, with a file system that gives EIO for one block.

**How it showed.** The scrubber found the block, one entry was fetched again, and the status was clean. After a restart, 501 intact entries of that chunk were "in no archive" once the partner's disk was lost, and the operator was told to write them off.

**Cause.** On damage, an archiver removes the chunk's table, so that the next process scans the chunk. The scan read the file in one call, and gave the whole chunk up on any error. The bad block is never written again, so it stays.
Every test of damage had flipped bits, which a read survives.

**Fix.** The scan halves a read that fails until it has the bad blocks alone, and treats those as damage. A body in a `.pieces` file that cannot be read costs only its own entry.
After 256 bad blocks, or if nothing else is left, the chunk is skipped as before. It is never taken for empty, since an empty chunk is removed.

**Test.** `TakingOverTest.ABadBlockCostsTheNextProcessOnlyItsOwnEntry`, for both kinds of file.

**Cost.** About 28 more reads for each bad block.
