# How much disk and memory the log cycles through

## The problem

The same source gave a p99 under faults of 33 ms on one virtual machine and 2.0 to 5.7 s on others. On the
slow ones, acknowledgements stopped for seconds from about 18 s into a run, with or without faults.

We had two suspects, and both were wrong. It was not a regression: the commit that had given 4.6 s gave
33 ms, unchanged, on a machine with a faster disk. And it was not the log's trimming or its reuse of files,
which also begin at about 18 s, because a 20-line program stalls in the same way.

## What the disk does

[`alternatives/disk-footprint-probe.py`](alternatives/disk-footprint-probe.py) has three writers that each
go round a file of a set size, and a fourth that only appends, as the archive does. All write and sync at
60 Hz with direct I/O. The lag is that of the middle one of the three, which is what a quorum waits for.
One run each, on idle Zen 3 machines.

| ring, MB | each log, MB/s | archive, MB/s | lasted | worst lag, ms | it came at | distinct bytes by then |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000 | 420 | 400 | 27 s | 8,312 | 8 s on | 13.3 GB |
| 1,000 | 420 | 400 | 36 s | 1,078 | 26 s on | 13.4 GB |
| 3,000 | 205 | 200 | 45 s | 97 | 32 s on | 15 GB |
| 2,100 | 140 | 135 | 60 s | 1,217 | 54 s | 13.6 GB |
| 600 | 205 | 200 | 45 s | 8 | | 10.8 GB in all |
| 400 | 140 | 135 | 60 s | 8 | | 9.3 GB in all |

The time of the stall fits neither a rate nor a total of bytes written. It fits the number of *distinct*
bytes: about 13.5 GB. `fio` overwrote 0.9 GB or 6 GB at 2 GB/s for 24 s without a dip, while `dd` to new
blocks fell from 2.5 GB/s to 520 MB/s after 13 GB. So the host seems to cache that much, over a disk of
520 MB/s. We cannot see the host, so that is an inference. It also suggests that a sync on these machines
does not reach a physical disk.

Any long run passes 13.5 GB, so a smaller ring might only put the stall off. To check, we first wrote 6
to 12 GB, and then ran at 140 and 135 MB/s for 45 to 81 s:

| ring, MB | 2,100 | 1,000 | 400 | 100 |
| --- | --- | --- | --- | --- |
| worst lag, ms | 763 | 5 | 99, 4 | 87 |

Memory is alike. A page that the machine has never touched cost 3.2 s a GB, and one touched before 0.55.
Each log node's cache grew to 2.2 GB, on its main thread.

## Options

| option | verdict |
| --- | --- |
| Fewer bytes an event | Taken: 5.0 to 3.1 ([event-packing.md](event-packing.md)). Alone it leaves a ring of 2,100 MB, and 545 MB/s for a disk of 520. |
| **Keep at most 768 MiB of archived entries on each node, on disk and in memory** | Taken. The ring is then about 1 GB. |
| Free the disk as soon as the archive has an entry, and serve it from memory | Not built. It needs two trim points in the log's protocol, and saves no memory. |
| Trim detectors' streams early, and small streams late | Not built. They share files, so the frame stream would be copied forward several times. |

With both changes, the first 90 s run under faults on such a machine had a p99 of 40 ms and a maximum of 81.
We did not run the product with only one of them.

## The price

The log used to keep 12.5 s, so that a restart never needed the archiver. It still does below 20 M events/s.
At 40 M/s it keeps 6 s, which covers a root's or gateway's restart from its checkpoint but not a worker's
from its snapshot. That rebuild now reads the archive, and waits while the archiver is away. No frame waits
for it; only the run's audit does. At 120 M/s the log keeps 2 s, and a root or gateway that restarts may
need the archiver too.

On separate machines that price was too high. Rebuilds after a machine's failure all turned to the
archivers, and the facility collapsed ([scaling.md](scaling.md)). A log node with a machine of its own now
keeps a quarter of its limit, and the small ring is for log nodes that share a disk.

## It is not cured

Of three more 90 s runs under faults, one stalled again: acknowledgements stopped for up to 1.6 s between
70 and 80 s, and p99 was 1,231 ms. The other two gave 129 and 162. By then the rings and the archive come
to about 13 GB, so it fits, but we did not watch the disk in those runs. The probe's table above has
one run for each size, and its 5 ms for a ring of 1,000 MB was probably luck. What is left is to give the
archive another disk, as a real facility would.
