# What stays on the disks for good

## The problem

Under a rule that lets everything expire, the archives of `test_unattended.py` still [filled by 2.5 MB a minute each](rolling-upgrades.md#the-long-run).
We had put that down to the heads of deleted entries, without looking. Listing the files after 49 runs of 5 s showed four causes.

| cause | how it showed | change |
| --- | --- | --- |
| A stripe's chunk never shrank. Sizes tell a chunk's versions apart, so a small one was extended by a hole. | 8 kB on the disk counted as 119 to 188 kB against the limit and the quota. With four stripes in two copies, that is nearly all of the "1.3 MB for each run". | A version ends one byte further past its last block than the one before. |
| No chunk lies inside a run of 5 s, so none was ever removed. | Two more files for each stripe and run, and 0.5 MB a minute in each bank's own stream. | Orders for neighbouring pulses are walked as one, and each mark takes in the mark before it. |
| Each second's entries are padded to a block, and compressed alone. | The sensors' stream took exactly one block a second. | A finished chunk of small batches is written again. |
| Summaries stayed, and each run's totals are in them a second time. | 1.7 MB a minute. | They go with their frames' bins, a chunk at a time. |

## Why each is safe

- **Joining orders** deletes no event that was not deleted already. The same walk is made after a restore, for a [folded summary](folding-deletions.md). Late events are still judged one by one.
  Only the pass that has room to write marks is joined. Stretches end at multiples of 2^20 pulses, since an archiver with scattered terms would otherwise walk a year's marks at every deletion.
- **Compacting** was [rejected earlier](idle-writes.md), because a file would have vanished under a backup or a recount. Since then a rewritten chunk keeps its name, and readers follow it.
- **A summary** is read only while the frame stream lacks its commit, and bins expire only behind a checkpoint. The last chunk always stays.

## What was not built

| option | why not |
| --- | --- |
| Expire timing and the frames' heads | Readings, the history of orders, late events and every deletion's landmark are read from them, and a root that has lost its checkpoints replays all frames. |
| Drop ingest's state from archived entries | After many commands it is 5.3 kB of a timing entry's 5.9. But archives tell histories apart by it, with checksums that are already stored. |
| Compress harder | On one record of 47 timing entries, Zstandard's level 15 gave 10.9 kB for level 1's 12.0. |
| Compress such entries without subtracting their predecessors | The same record took 7.8 kB, since it had 25 different sizes. It needs a new format, and idle streams [gain much by subtracting](idle-writes.md). It was [built later](#making-it-smaller). |

## Costs

Compacting holds a chunk's entries in memory, on the archiver's disk thread. For timing with a full list of answers that is about 90 MB, once in four and a half minutes.
A deletion also reads the two chunks at the start of its stretch. A chunk that is finished just before its archiver stops is not compacted.

## The hour's test

**It failed after 42 minutes.** It ran with all four changes, at 1 M events/s, on a machine whose other work gave load averages of 20 to 280. All its faults came in the first two minutes,
which left three archives of 100 MB. They took 445 runs, about 13 GB. The table has means over five minutes, in MB, summed over all hosts.

| minute | 10 | 20 | 30 | 40 | |
| --- | --- | --- | --- | --- | --- |
| Stripes | 158 | 159 | 215 | 183 | Nothing stays. A stripe had 12 files after 80 runs, where it had about 90 after 49. |
| The banks' own streams | 5.5 | 6.1 | 6.3 | 6.6 | They had grown by 1 a minute. |
| Summaries | 12 | 29 | 20 | 12 | A chunk lasts 27 minutes. |
| Sensors | 2.1 | 3.4 | 5.7 | 7.5 | They had grown by 0.5 a minute. |
| Timing | 9.5 | 23 | 40 | 57 | Compacting gains little here, with two commands every 5 s. |
| Frames | 27 | 42 | 63 | 86 | Nearly all that stays is runs' totals, 60 kB each. |
| The catalogue | 1.5 | 3.5 | 5.3 | 7.4 | |
| Memory of archivers | 220 | 250 | 636 | 481 | [A bug](bugs/reader-starts-at-a-stale-archives-end.md), since fixed. |
| Memory of etcd | 174 | 215 | 261 | 281 | Probably its last few thousand entries, among which are retention's ages. That was not checked. |
| Memory of log nodes | 264 | 270 | 277 | 287 | |
| Memory of gateways, exporters and roots | 53 | 70 | 93 | 115 | Probably their caches of the catalogue, each up to 32 MiB. That was not checked. |

So 3.2 MB a minute still stay, in two copies together, and half of that is totals, which must. By minute 40 that was half of the room. Exports then fell a few runs behind, at the highest load, and the archives filled.
An export waits for its run's pieces to be archived, and retention for the export. So nothing could go, and sources were held back with an alarm until the test gave up. Only an operator could have ended that.
No run's totals were in doubt by then, but the comparison with the sources' ledgers comes at the test's end, and so was not made.

A second run of 18 minutes had archives of 330 MB, so that all six hold a tenth of an hour's data. It is a measurement, and does not replace the hour. All its 189 runs were exact.
The archives held 247 MB at run 20 and 255 MB at the end, as events gave way to what stays. Memory rose from 0.6 to 1.4 GB, mostly in the archivers.
In its three thirds, frames waited 18, 16 and 19 ms in the median, and 486, 206 and 231 ms at p99. The longest wait was 2.2 s, in the third that had the faults. Load averages reached 210.

## Making it smaller

Decoding the chunks of a run of 14 minutes showed what the bytes are. A timing entry has 6.0 kB, of which most is the last 128 answers to commands. A window also lists the charges of
the pulses before it, in the timing entry and again in its frame. Both lists slide along, so subtracting the entry before turned what would have matched into noise.

| bytes for each entry | timing | frames' heads | catalogue | sensors |
| --- | --- | --- | --- | --- |
| As it was: subtracted, Zstandard's level 1, records of 256 KiB | 229 | 306 | 278 | 20 |
| Only level 6 | 215 | 280 | 258 | 19 |
| Only records of 1 MiB | 239 | 306 | 327 | 20 |
| Only not subtracted | 194 | 208 | 125 | 34 |
| All three | 123 | 180 | 103 | 32 |
| The same at level 9 | 123 | 179 | 99 | 32 |

A chunk that is written again now gets level 6 and the larger records, and the smaller of the two forms. That takes about 20 µs for a timing entry. New entries are compressed as before.

A chunk of small batches also ends after 300 of them. Summaries then take 4.5 MB instead of 12 to 29, since only finished chunks expire. The catalogue, which was nearly all padding, takes 2 MB instead of 7.4 after 40 minutes.

A run's totals stay at 54 kB. Zstandard takes 8% off them, and 22% with their odd and even bytes apart, which was not worth a second format for bins.

## The second hour

**It failed after 52 minutes and 502 runs,** with these changes and [the reader's fix](bugs/reader-starts-at-a-stale-archives-end.md). The test was unchanged.
The table has means over the five minutes before each time, in MB. The archives are the three that still worked.

| minute | 10 | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- | --- |
| The machine's load average, on 32 cores | 304 | 137 | 127 | 293 | 451 |
| Stripes | 114 | 103 | 105 | 150 | 149 |
| Frames | 14 | 27 | 42 | 60 | 79 |
| Timing | 7.3 | 16 | 24 | 35 | 48 |
| The archives in all | 148 | 161 | 187 | 266 | 298 |
| Memory of archivers | 205 | 258 | 282 | 291 | 402 |
| Memory of etcd | 220 | 255 | 272 | 285 | 315 |
| Memory of gateways, exporters and roots | 69 | 85 | 98 | 114 | 131 |
| Memory in all | 827 | 955 | 1,014 | 1,064 | 1,273 |

So 2.4 MB a minute stay, of which totals are 1.1 and timing 0.8. From minute 35 on the archives were often full, and a stand-in kept third copies. Without the reader's fix, the archivers had 689 MB after 11 minutes.
The gateways, exporters and roots still gain 150 kB for each run, which we again put down to their caches of the catalogue without checking.

At load averages near 500 the exports, which run at a low priority, fell a dozen runs behind. Then [one stream took the freed room](bugs/one-stream-takes-the-freed-room.md), which is now fixed.
A third try with that fix met load averages of up to 620. Its archives filled twice and emptied again, but it never got past its first fault, most likely because the status was not clean within the test's 90 s. We ended it after 25 minutes.

The test is harder than its aim, which is disks that hold a tenth of the data. An hour archives about 19 GB. Six archives of 100 MB hold a 32nd of that, and the three that outlast the faults a 63rd.
Even if nothing but totals stayed, they would take a third of the two archives that keep them.

## An hour on disks that hold a tenth

**It passed,** with `ARCHIVE_BYTES` at 300 MB and nothing else changed. It ran at acd4cea4, which lacks the fix for the freed room. All 559 runs were exact and filed, with 2.8 billion events, or about 17 GB in two copies.
The table has means over the ten minutes before each time, and the waits in each sixth of the runs.

| minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| The machine's load average | 421 | 480 | 318 | 177 | 104 | 55 |
| The three working archives, MB | 225 | 495 | 495 | 227 | 222 | 240 |
| Memory in all, MB | 774 | 1,034 | 1,210 | 1,217 | 1,167 | 1,200 |
| Of that, gateways, exporters and roots | 58 | 89 | 104 | 117 | 129 | 144 |
| Frames' wait, median, ms | 42 | 143 | 29 | 24 | 9 | 11 |
| The same at p99 | 1,877 | 1,911 | 1,030 | 232 | 48 | 111 |

The longest wait was 3.4 s.

## The hour on the smallest archives

**It passed** at 41f3fb4b, with the test's own 100 MB, at load averages of 30 to 210. All 642 runs were exact and filed. These are single samples, summed over all hosts:

| run | 20 | 120 | 220 | 320 | 420 | 562 | 642 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Memory, MB | 614 | 805 | 923 | 1,105 | 1,115 | 1,129 | 1,152 |
| Archives, MB | 152 | 179 | 213 | 231 | 304 | 313 | 308 |

Memory levels off in the second half, but the disks are flat only because they are full. At run 494, frames took 86 MB and timing 50, so archives this small would stop for good in another hour or so.

A first try at 6bf92923 ran its hour and then checked nothing: the suite's limit of ten minutes had failed it long before, while its thread went on taking runs. The test now sets its own limit.
In that try the exports fell a dozen runs behind, sources were held back for up to 32 s, and memory reached 1.8 GB.
