# One budget for each disk

## The problem

At 40 M events/s on one disk, frames' p99 was about six times longer beside automatic files, and fifteen times beside a reduction. [A probe](work-beside-frames.md) had shown why: a sync waits for the bytes that the device has under way.
Priorities in the kernel have nothing to reorder. The only rules were the log's own: its readers waited up to 25 ms for its writes to pause. That knew nothing of the other processes, which made nearly all the reads.

## The design

Every read and write passes `DiskBudget::transfer`. [Priorities](../docs/internals/priorities.md#disks-and-cores) has the rules. These were chosen by argument, and the others were not built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do the slots lie? | In one file in `/dev/shm` for each user, at a place that the host and the device give. | A mapped file in the data directory: a live write could wait for its write-back, and a full copy-on-write disk would end the process. A file for each host: every killed cluster leaves one. Memory that one process owns: the others must find it again after each restart. |
| One budget for the machine? | One for each host on it. | Clusters that share a machine would slow each other's exports. So they can still delay each other's frames. |
| What frees a paused process's slot? | A slot is only the time at which its step began. Any contents are valid. | File locks end with a killed process, but not with a paused one. |
| Does the archive wait? | Never. It takes a slot from spare work. | The plan had it wait until the log was half full. But the archiver's one thread also serves replays, and a log's late readers make many small reads. Waits of 20 ms for each would [bring an old bug back](bugs/late-readers-never-catch-up.md). |
| What if live writes alone crowd the disk? | After one slow step, needed work sends the rest whole. | Steps would then divide its speed by their number, since each request waits about as long whatever its size. |
| Is the standing the file's or the thread's? | The thread's. | An archive and its recounts open the same files through the same objects. |
| How many cores? | A quarter, but only while the host has live writes. Reductions and recounts of a process share them. | A fixed smaller pool would slow the recount of a stopped cluster. They still have their own threads, since a reduction's have state. |

## Figures

The reference instrument at 40 M events/s in packets, with three copies of each piece, on an otherwise idle virtual machine with 32 cores and one disk. Old and new ran alternately, three times each, and every count that was checked was exact.
A p99 here is of 40 to 80 windows, so it is nearly the longest wait. [The script](alternatives/sizes-of-steps.py) reduces a run of 160 M events again and again, and changed the step within one cluster.

| beside a reduction | frames' p50, ms | their p99, ms | M events/s |
| --- | --- | --- | --- |
| Old, alone | 14, 16, 15 | 19, 37, 23 | |
| Old | 34, 40, 31 | 176, 170, 156 | 358, 352, 370 |
| New, alone | 17, 15 | 31, 46 | |
| **3 slots of 256 KiB** | 18, 16 | 55, 24 | 222, 249 |
| 3 of 128 KiB, which was the plan | 18, 15 | 27, 19 | 160, 198 |
| 2 of 128 KiB | 20, 34 | 29, 533 | 111, 160 |
| 3 of 64 KiB | 17, 15 | 41, 21 | 96, 117 |

**The new program's second run gave no figures,** since it had not ended after 70 s. It wrote about 11 GB, and the next cluster's p99 with no neighbour was 247 ms.
So we take it that the disk had [slowed down](log-footprint.md) to about what the beam alone writes, which leaves spare work little. That is not proven, and the 533 may be the same.

| `tools/science_rows.py files --seconds 8` | old | new |
| --- | --- | --- |
| Frames' p99 without files, ms | 28, 26, 59 | 21, 247, 31 |
| With files | 90, 119, 151 | 45, 51, 34 |
| From a point's end to its file, median, s | 2.7, 2.9, 2.9 | 3.8, 4.5, 3.9 |
| The slowest file, s | 2.9, 3.1, 3.1 | 4.8, 5.5, 4.6 |

So frames beside such work come three to seven times sooner, and their median is within a tenth of that alone. The aim of 1.2 times the p99 alone is not shown: the ratios were 1.8 and 0.5 beside a reduction, and 2.2, 0.2 and 1.1 beside files.
The budget, the cap on cores and the exports' own thread were timed only together.

## What it costs

- **A reduction beside the beam has two thirds of its old speed.** The aim of 400 M events/s is missed, but on this machine the old program missed it too. A step took about 0.4 ms, and 2.3 ms more for each MiB, so smaller steps cost much and gained nothing that these runs can show.
- **Files of 80 M events come 1 to 1.6 s later.** By that rule a file's one writer needs 1 ms for each step, which would explain it. Four points do not show whether files keep up with an endless scan at this rate on one disk.
  Next we would try a write of 1 MiB in one slot, as the probe found writes far less harmful than reads.
- **We had expected no cost without a beam,** but such a reduction went at 277 and 371 M events/s, against 435 to 615. Its own order is a live write, so it has the budget for its first second, and these lasted about half of one. That cause is from reading.
  A shorter time would end the budget whenever a live write is slow, which is when it is needed.

## A slow disk and the files

With syncs of 3 s in one of three log nodes and its archiver, files took 4 to 36 s, and audits up to 6. An archiver answered exports on the thread that syncs its streams, and we blamed that.
With a thread of their own for those reads, twelve files took 1.4 to 2.1 s, and audits 0.3 s at most. **But that was a wrong guess:** the old program, run again a minute later, took 1.2 to 2.4 s. The first figures came from an overloaded machine.
So one slow disk was passed over already. The thread stays, since it lets those reads be spare work without holding the archive up, and since an archiver whose syncs hang can now serve what it has. Slow reads were not tried.

## Where the written bytes go

Each write was put down to its file and stream, for `powder`, in one run each with three copies of a piece. The columns are bytes for each event.

| | 40 M events/s, 12 s | 4 M events/s, 20 s |
| --- | --- | --- |
| Pieces, in the two files that archives take over | 6.27 | |
| Their third copy | 3.22 | |
| Pieces that archives wrote again, and their references | 0.19 | |
| Frames: taken over; in the shared journal; written again | 0.43; 0.23; 0.01 | With the next row |
| Inline batches, or records: taken over; in the shared journal; written again | 0; 0.01; 0 | 1.73; 11.93; 7.39 |
| Timing, monitor, sensors and summaries | 0.04 | 0.26 |
| Padding of logs and archives | 0.06 | 0.21 |
| Snapshots, with their padding | 0.07 | 0.30 |
| Notes and tables | 0.00 | 0.03 |
| All | 10.54 | 21.85 |

Padding, rewrites and snapshots were the suspects, and together are 1 to 3%. At the full rate the third copy is all that matters: without it 7.3 bytes should be left.

With [two copies](two-copies.md) we measured 10.0 all the same, and **7.7 with `archivers = 3`**. Each is one run in memory, of 10 and 12 s, on an overloaded machine, where late pieces made 0.4 to 0.6 bytes of third copies.
By default, on three log nodes, `archiver-0` keeps every stream. But its log node now has only two thirds of the pieces, and the other keeper need not be beside a copy either. So archives write a third of them again, which is 2.2 bytes.
Either the stripes' first copies must all go to that log node, or the default must change. The second would end the one directory that has everything, so one machine [now does the first](what-a-pause-costs.md#one-machine).

At 4 M events/s a copy of an event is 3.7 bytes and one of the frames about 0.8, so two copies of both are 9.0 before anything else. The aim of 9 is below the floor, which is 9.8. Each step towards that is a redesign, and none was made:

| step | saves | what it needs |
| --- | --- | --- |
| Archives take inline batches over | 7.4 | A sync for each stream, which [lost in every column](where-the-logs-bytes-go.md#the-twelve-on-a-quiet-machine), or files that several streams' chunks share. Deletion, backup and handing on all rely on a chunk having its own. |
| The third log node writes an entry only if its commit is late | 4.5 | Each commit then waits for the slower of two fixed disks, and the log's recovery must allow for a copy that was never written. |

With twelve instruments on a machine that could not keep up, the archives wrote four copies of each batch, and not two. We take that for stand-ins, which do not know that they share the stalled disk.
