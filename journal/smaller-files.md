# Smaller files

**Problem.** A crystal run with 0.9 MB of events made a file of 28 MB, and an imaging run with 21 MB made 201 MB. Each bin took 8 bytes, and most were 0.

Only shuffle and deflate are in every HDF5 library, so zstd, LZ4 and Blosc were out. These figures are for 16.8 M bins of Poisson counts, written once each through h5py to memory, in chunks of 65,536, on a busy machine. Each is MB, and seconds of processor time:

| mean count | plain | deflate 1 | **shuffle, deflate 1** | shuffle, deflate 4 |
| --- | --- | --- | --- | --- |
| 0.03 | 134, 0.09 | 2.3, 0.31 | **2.0, 0.40** | 1.1, 0.65 |
| 1 | 134, 0.07 | 12.3, 0.56 | **6.5, 0.49** | 5.8, 0.87 |
| 1,000 | 134, 0.08 | 28.0, 0.98 | **19.4, 0.92** | 18.0, 1.34 |

Shuffling halves the size of a typical histogram for nothing. Level 4 costs half as much time again, for a tenth of the size but in the sparsest.
The price is 20 to 50 ns for each bin, in a job that runs at low priority, and it is partly paid back in bytes that need not be synced and read back.

These were not built:

- **Narrower integers** where the counts fit. A script that adds two files' `counts` would overflow.
- **Leaving empty chunks unwritten.** It would save time on sparse histograms, but the file could no longer tell zeros from a chunk that was lost.
- **Compressing events.** They are nearly random, and at the full rate deflate would need several cores.

A chunk is at most 512 KiB, so that it fits a reader's default cache. Datasets of under 1,024 numbers stay as they were.
