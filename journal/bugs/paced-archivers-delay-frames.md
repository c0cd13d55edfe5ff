# Paced archivers delayed frames

At 40 M events/s on one machine, the frames' p99 went from 16 ms at f716f8f8 to 53 to 60 ms at bcd6daef. With a fault every 5 s it was 880, 78 and 394 ms.

## The cause

We listed every frame's wait in order, and every fifth was slow. Windows of 100 ms meet the archivers' [pace](../where-the-logs-bytes-go.md#the-cores) of 250 ms that often.
An archiver reads back each piece that a record lists, so paced records made a quarter second's reads at once: 60 MB, on twelve threads, up to 1.9 MB at a time.
A trace of the block layer showed those bursts. That disk serves one request after another at about 3 GB/s, and each of a sync's three requests queued behind the reads.

The beat is steady, so its phase against the windows is drawn once for each link. One program therefore gave a p99 of 14, 31 and 41 ms in three runs.
The pace had been judged by its cores alone, on a machine too busy to measure waits.

We had also suspected the frames' own files, and the archivers' trimming of their heaps. Both are unchanged, and the 16 ms are back.

## Options

These are runs of `tools/speed_rows.py whole --seconds 7` on a quiet machine, with [switches](../alternatives/read-back-in-turns.patch) on d0987bbf. The bare writer syncs one block
50 times a second beside the cluster, and so meets the bursts at any phase.

| option | frames' p99, ms | the bare writer's p99, ms | archivers' cores |
| --- | --- | --- | --- |
| Paced | 14, 31, 41 | 15, 11, 14 | 0.25 to 0.27 |
| Paced, with one thread and reads of 512 KiB | 43, 22, 24 | 5, 4, 4 | 0.28 to 0.31 |
| The same, resting three times as long as each read took | 28, 20, 29 | 5, 5, 5 | 0.30 to 0.33 |
| A window's records together, as before the pace | 20 | 5 | 0.34 |
| **Each record at once** | **16, 17, 16** | 4, 3, 4 | 0.44 to 0.49 |
| The same, with one thread and reads of 512 KiB | 25 | 4 | 0.40 |

We expected a short queue to be enough. It is for one small sync, but a frame's pieces still share the disk with a burst that now lasts longer.
A record that comes at once has its piece read just after that pulse's writes, while the disk is idle.

That costs 0.2 cores for an instrument at full rate, which we pay only where it helps. An archiver takes a source's records at once while they list pieces of one of its stripes, and for 600 records more.
Inline sources and empty spare stripes stay paced, and they were the pace's purpose.
This last form was timed only on a machine with a load of 70 to 90, which shows little: its p99 was 59, 164 and 504 ms, against 106, 248 and 183 paced.

## With faults

The waits of 394 and 880 ms did not recur on a quiet host, even with the same seeds and no fix. **They are not explained.** That day's host held back up to 5 cores,
and the runs followed others that had written [more than such a disk takes quickly](../log-footprint.md). On a busy machine we saw 1,613 ms, and within it the bare writer waited 892.
`speed_rows.py` now prints the slowest frames with their longest step, the last fault and the bare writer's wait, so that the next such run says which it was.

| `faults`: p99; longest, ms | seed 4411 | seed 4413 |
| --- | --- | --- |
| Paced | 45; 48 | 23; 64 |
| Paced, with one resting thread | 26; 65 | |
| Each record at once, with one thread | | 25; 59 |

The waits of about 60 ms followed a paused leader, or a killed log node.

## Twelve instruments

Their batches are inline, so this changes nothing for them. In one run the first instrument's three slowest frames came over 21 s after the start, when some 20 GB had been written.
The worst p99 was 469 ms, and the bare writer waited up to 78 ms. They write 960 MB/s, and such disks have fallen to 520 MB/s after 13 GB of new blocks.
So they seem to need fewer bytes or a second disk. We tried neither here.
