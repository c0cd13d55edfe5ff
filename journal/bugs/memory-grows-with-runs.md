# Gateways and archivers seemed to grow with every run

**Found by.** An independent test that checked clients' records against the promises, by a model.

**How it showed.** Over 2,106 short runs on a fast clock, each with new lives of its sources, a new binning and a picture of
an old run, gateways grew from 57 to 172 MB and an archiver from 35 to 150 MB.

**Cause.** Heap profiles showed no leak, but caches that had yet to fill.

| process | what held the memory | its bound |
| --- | --- | --- |
| archiver | What it had lately read for readers, 20 of 25 MB | 512 MiB and 256 reads, dropped 10 s after the last |
| archiver | Chunks' tables | 16 for each stream |
| gateway | Past versions of the settings, which grew as the test removed sensors | 256 versions, of 1,024 former sensors |
| gateway | Records of runs, about 5 KB each | about 32 MiB |
| gateway | Frames' summaries | 3,000 |
| gateway | Messages received, while it read old runs | given back once the reading stopped |

In a repeat, the two gateways stayed at 189 and at 207 to 210 MB from run 2,900 to the last, 3,429. With no sensors removed,
the heap in use after 12 s of rest was 7, 10 and 13 MB in a gateway at runs 500, 1,000 and 1,500, and 6, 6 and 8 MB in an
archiver. In a root, an ingest, a node and a worker it stayed under 2 MB.

**Fix.** None was needed. An archiver's list of deletions does grow, by about 200 bytes for each, and must be kept.

**Not shown.** No repeat was long enough to fill the archiver's reads, which had taken it to 316 MB, or the records of runs.
Those two bounds are from the code.
