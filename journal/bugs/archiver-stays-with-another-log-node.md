# An archiver that once read from another log node stayed there

**Found by** `test_large_frames_are_taken_over_and_outlast_the_logs_files`, which failed once in CI, and in 3 of 17 runs with `--stalls`.

**How it showed** No archiver took over any file of frames. Nothing was lost, since they copied the frames instead.

**Causes** Each of these gives that failure. We do not know which CI had.

1. An archiver's reader begins with the first log node that connects. It went back to its own only if that had announced all that the reader had. But a paced reader gets the other nodes' notices 500 ms late,
   so that never held while frames came. With 4 s between the start and the beam, 5 of 32 archivers took over nothing.
2. A stream changes to a file of its own only while none of its entries is being synced. With every sync delayed by 150 ms and a frame every 100 ms, four runs of four took over next to nothing.

**Fix** A paced reader goes back once its own node has announced what the reader had two ticks ago. The second cause keeps entries in order, and stays.
So the test was wrong to expect its result of any 3 s. It now makes two frames a second, and plays until the same share of them has been taken over.

**On the way** At ten frames a second, the test still waited in vain under syncs of 150 ms, and once in 44 runs at a load of 330 on 32 cores.

**Cost** None known.

**Test** `ReaderTest.APacedReaderReturnsToItsOwnNodeThoughEntriesKeepComing`.
