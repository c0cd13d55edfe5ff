# Exports and reductions beside live frames

At 40 M events/s, frames' p99 was 5 to 7 times worse beside exports, and 299 to 407 ms beside a reduction, against 16 to 24 alone. The target is within 20%.
Their threads already had the lowest priority for cores and disks. The suspects were the cores, the files' write-back, and the archivers' event loops.
All figures here are from an otherwise idle virtual machine with 32 cores and one disk.

## Which resource

`tools/science_rows.py` with all data in memory takes the disk away and leaves the rest.

| at 10176984 | on the disk, at 19ea79ca | in memory |
| --- | --- | --- |
| Frames' p99 beside a reduction, ms (alone) | 299, 407, 305 (24, 17, 16) | 24, 25, 22 (13, 17, 14) |
| Beside files of 80 M events | 120, 101, 116 (25, 16, 16) | 23, 25, 29 (20, 15, 14) |
| Reducing into a pattern, M events/s | 757, 751, 751 | 2,236, 2,396, 2,147 |
| Into a map | 648, 735, 657 | 1,142, 1,133, 1,142 |
| A backfill | 496, 412, 417 | 1,971, 2,150, 2,328 |

So it is mostly the disk, both for the frames and for the reduction's own speed. [A probe](alternatives/neighbours-of-frames.py) then put made-up work beside the instrument, for 4 s each, six times.

| neighbour | its MB/s | frames' p50, ms | their p99, ms |
| --- | --- | --- | --- |
| None | | 12 to 14 | 14 to 17 |
| 32 direct reads of 2 MiB at a time, as a reduction made | 2,590 to 3,240 | 690 to 1,199 | 1,240 to 2,077 |
| 3 of 1 MiB | 1,590 to 2,940 | 21 to 36 | 53 to 103 |
| 3 of 256 KiB | 1,650 to 2,100 | 14 to 15 | 16 to 24 |
| 1 of 256 KiB | 830 to 1,140 | 12 to 14 | 14 to 27 |
| 3 of 64 KiB | 680 to 880 | 13 to 15 | 15 to 26 |

What counts is the bytes under way. The device takes them all at once, so a priority in the kernel's queue has nothing to reorder, and each write and sync of the log waits behind them.

The probe's later cases came after about 13 GB had been written, when this disk [slows down](log-footprint.md), and only two of the six runs escaped that. These are those two.

| neighbour | frames' p50, ms | their p99, ms |
| --- | --- | --- |
| A file written at 340 MB/s, 1 MiB at a time | 13, 13 | 27, 15 |
| The same, 256 KiB at a time | 13, 13 | 17, 17 |
| 32 busy loops at niceness 19 | 26, 15 | 48, 27 |
| The same under `SCHED_IDLE` | 25, 16 | 32, 27 |
| 8 busy loops at niceness 19 | 15, 13 | 25, 16 |

**`SCHED_IDLE` was a wrong guess.** Frames are late whenever all virtual cores are busy, whatever the class. We take it that two of them share a real core. Such a thread could also starve while it holds the archiver's one heap. Fewer threads do help.

**So was the files' write-back.** At d7c66ee0, frames' p99 was 100, 105 and 129 ms with the files on the same disk. In turns with those runs, it was still 85, 87 and 96 with only the files in memory. That leaves an export's reads of the archive.

## The roofline of a reduction

An event takes 3.1 bytes in the archive, and a reduction reads 3.35 for each. So 3 GB/s allow 900 M events/s. With the 0.1 s that any reduction takes, a run of 480 M events would go at 755, which is what was measured.

## What the figures suggest

The first two became [the disk budget](disk-budget.md). The others are neither built nor timed.

| change | what to expect |
| --- | --- |
| While an archiver takes events, one thread makes the reads of every `StreamFiles::reader`, in steps that come to about 384 KiB for all archivers of a machine. That thread keeps an ordinary priority, so that nobody waits for a starved one. | By the probe, a p99 near that of frames alone, and reductions of about 400 M events/s beside them. This disk cannot meet both targets at once. |
| Meanwhile an archiver recounts on a tenth of the cores. Today each of a machine's three starts more threads than there are cores. | Most of what files cost in memory, if the recount is its cause. |
| An archiver secures its streams more often while an export waits. In a trace of three small points, 1.3 s of 1.65 passed before the job had found its run. | Files up to half a second sooner, for twice as many syncs. |
| A gateway that looks up a run's masks reads on in the timing stream, where versions lie close together. | One look-up for dozens of [changes of settings](bugs/many-changes-leave-no-rate.md), in place of one for each. |
