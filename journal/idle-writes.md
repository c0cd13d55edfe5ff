# What an idle instrument writes

## The problem

The aim was a twentieth of 220 kB/s. `tests/e2e/idle_bench.py` reads each process's count of written bytes, and the sizes of the
archive's chunks. These are kB/s over 60 s, after 65 s of settling, for powder with 8 workers and one event a second. Each is one run.

| | c06fc0c | before | compressed but for frames, every 30 s | now |
| --- | --- | --- | --- | --- |
| Archive: 8 banks and a monitor | 111 | 292 | 7.3 | 7.3 |
| Archive: timing | 21 | 50 | 2.9 | 3.0 |
| Archive: sensors | 12 | 25 | 1.1 | 1.1 |
| Archive: frames and summaries | 12 | 50 | 44 | 6.7 |
| **The archive's growth** | 156, in one copy | 417, in two | 55 | **18, in two** |
| Written by archivers | 159 | 424 | 61 | 23 |
| Written by three log nodes | 1,800 | 1,995 | 1,893 | 2,341 |
| Written by etcd | 90 | 129 | 67 | 104 |

The log nodes' code is the same in the last three columns. How many entries share a sync depends on the machine's load, which was 50 to 120.
etcd's writes came and went between runs, with or without pulses, and we did not find their cause. With no source connected, a settled
cluster wrote nothing in three of the four runs, c06fc0c's among them, and its log nodes 0.5 kB/s in the other. No worker's or root's process wrote anything.

The archive is what matters, since it is kept for good: 36 GB a day before, and 1.6 now. That is a 23rd of what it was, and a 17th
of c06fc0c for each copy.

## Options

| option | verdict |
| --- | --- |
| **Compress runs of small entries** | Chosen. A watermark's entry took about 250 bytes, with ingest's state, and takes 7 with its padding. Entries stay as they were, so no reader changes. |
| **Subtract the last entry of the same size first** | Chosen. Plain zlib had left a fifth to a quarter, since a dozen counters change in each entry. Their differences repeat. The same size, and not simply the last, since timing's state has a period of six. |
| **Compress the tables too** | Needed: a row takes about 25 bytes, which is more than its entry now does. |
| **Secure every 30 s while idle** | Chosen. By arithmetic, compression alone stops at a block a second for 14 streams in two copies, which is 115 kB/s. |
| Write a finished chunk again without its padding | Not built. It would delay nothing, but a file would vanish under a live `rsync` or a recount. |
| Write the last block again as it fills | Not built. A torn write could then harm what was secured. |
| Judge idleness for each stream | Not built. Timing never has events, so at full rate it would keep old journal files from being freed. |
| One entry for each window | Not built. See [small sends](small-sends.md): it delays acknowledgements, and so failover and windows that a command cuts short. |

Idleness is judged for the whole archiver. So beside a busy instrument an idle one still takes its 115 kB/s, which is then under a thousandth of the whole.

Damage to a compressed record costs all its entries, up to 30 s of a stream, until they are copied from the other keeper.

## The journals (not mended)

Each log node syncs about 145 times a second, and a sync writes at least a block. With one entry for each window it would still sync for timing,
detectors, the summary and the frame, one after another: 4 blocks, 10 times a second, on 3 nodes, or 490 kB/s. So no twentieth can be had while frames
are saved at 10 Hz. This space is used again, and 2 MB/s is 58 GB a day for each disk.
