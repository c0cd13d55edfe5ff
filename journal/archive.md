# The archive, and the recount that reads it

## Following the log, not moving its segments

The starting design moved sealed segments. But a segment lasts as long as its writer, which may be
days, and its entries share files with other streams. So the archiver is an ordinary reader of
committed entries, and writes one series of chunks for each stream. That also gives it one clean copy,
with no fenced writer's entries, in the order that a recount reads.

It syncs what it writes, reads it back past the page cache, and only then releases it. With events of
5 bytes, 40 M a second were 207 MB/s and 0.17 to 0.24 cores. About two thirds of that is receiving.

Its effect on frames was below the noise of a busy machine. In 20 s runs of `halvard bench quiet`, the
wait's p50 and p99 were 27.6 and 50 ms, then 28.0 and 40 ms with it, and 29.2 and 126 ms in one run
with `archivers = 0`. Without it no file is ever reused, so that is not a clean comparison either.

A second log store with no trimming would have needed no new code. It was rejected without a
measurement: its index is in memory (about 1.5 GB a day at 720 entries a second), and one run could
not be deleted from its shared files.

## Sharing a disk with the log

It first synced and read back after every write of 2 MiB. Whole runs on a busy machine were too noisy to
rank alternatives, so [a model](alternatives/archive_disk_patterns.cpp) plays three log nodes at 40 M
events/s, while eight ways of archiving take turns of a second. One run of 48 s at load 27, so each p99 is
the fourth worst of 360 pulses:

| | second of three syncs: p50, p90, p99 in ms | archiver busy |
| --- | --- | --- |
| no archiver | 2.5, 3.1, 6.2 | |
| sync and read back each write | 2.5, 3.5, 39.6 | 19% |
| the same, preallocated | 2.4, 3.3, 13.4 | 16% |
| and in pieces of 512 KiB | 2.4, 3.4, 17.5 | 20% |
| **write at once; sync and read back each stream twice a second, in turns** | 2.2, 3.1, 4.3 | 10% |
| the same, preallocated | 2.3, 3.3, 5.4 | 10% |
| and in pieces of 512 KiB | 2.3, 3.0, 4.7 | 17% |
| and with no read-back at all | 2.4, 3.0, 5.9 | 12% |

It is the syncs that disturb. Preallocating, small pieces and leaving out the read-back gain nothing
once those are rare. The log keeps several seconds anyway, so the archiver syncs each stream once a second.

At 120 M events/s it still took only 168 and 202 of 340 MB/s. We had blamed its single thread, but that
thread was waiting: each request took 4 to 6 ms, behind the log's writes. So with a backlog it makes
requests of 12 MiB. It then took 346 MB/s. Those are single runs of 12 to 15 s, at loads of 44 to 60.
On an idle machine it took 349 MB/s, with a p99 of 46 ms for the frames (one run of 12 s).

## Several archivers for one instrument

Twelve instruments at full rate need more archivers than instruments, so streams are dealt, not instruments.
That left recount and export without a place where the whole run lies.

| option | |
| --- | --- |
| Count on each host, and add the sums | Moves few bytes, but does nothing for export, and needs a new format. |
| Read through the log's client | It never gives up, so a damaged entry would hang a recount. |
| **Let each archiver show its files** | One request and one reply. All of the offline reader is used as it is, checksums included. |

These were weighed, not measured. The price is that the whole run crosses one host's link. With four
archivers and TLS on loopback, 480 M events recounted at 267 M/s and exported at 160 M/s, at load 23.

Adding an archiver deals the streams anew. The first answer was a page that told operators to stop and move
directories, which may be 100 TB. Now a former keeper goes on serving its part, and names it in etcd. The
test of that found that, in one run of three, the new keeper copied the stream's whole past from the old
one: the log's reader is content with any source. So a new stream waits for etcd to say where the log begins.

## How much the log keeps: three tries

The log should keep enough for a worker's replay, so that a dead archiver delays nobody, but never so
much that it fills. The test was a 16 s run at 12 MB/s into a log of 64 MB, with the archiver killed
twice.

| rule | the test took | why |
| --- | --- | --- |
| A byte budget for each stream | 62 s | Quiet streams never reached theirs, and their entries pinned every shared file for 25 s. |
| One moment for all streams, from one budget | 60 s | It kept up without kills. But a restarted archiver has counted no bytes, and a full log sends it none. |
| **The same, and release everything when a log node says that it is full** | 21 s | |

## A crowd of readers

Under a long overload some 300 readers fell behind the log's trimming, and all turned to the archiver.
Their reads shared one queue with its writes, and cancelled reads still ran, so the queue grew for
ever and archiving stalled. Now one read is at the disk at a time, cancelled ones are dropped, and
each result is kept for the rest. Keeping the small streams longer in the log was considered, and
rejected because they would pin its files again.

## Deleting a run

Rewriting every chunk without the run's events would leave no gaps, but would read 14 TB for a day's
run. Deleting only whole chunks would delete nothing of a short run. So chunks well inside the run are
deleted, and those at its edges are rewritten with empty bodies. A reader of the runs before and after
never meets a gap.

## Recount

It shares the block decoder and the geometry with the live path, and nothing else. Its first form found
each bin by binary search over the edges. It now starts from the formula's guess and walks to the
right edge, which is as easy to check, since the edges still decide.

On a run of 1.12 G events (5.5 GB, reference instrument, 32 cores, a **busy** machine):

| | CPU seconds | counting, M events/s |
| --- | --- | --- |
| binary search | 84 | 346, 346 at load 17 |
| **guess and walk** | 44 to 53 | 324 and 403 at load 50 with scheduling priority; 117 to 227 at load 45 to 128 without |

At 403 M events/s it reads 2.0 GB/s, near what this disk gives, so the disk is the limit and not the
cores. Listing the files before counting takes a further 0.3 to 1.4 s.

Events of 3.1 bytes, sorted by pixel, then made the cores matter again. Taking a block at a time through
three short loops, with no copy of the entry, cut the user time for 800 M events from 17.3 s to 8.7.
The log nodes' files are now left alone unless the archive lacks something. On an idle machine that
run was counted at 686, 686 and 664 M events/s, and exported at 203 M/s.

## A long run

`examples/small.toml` ran for 20 minutes at 0.8 M events/s with a log limit of 0.5 GB, while the load
average was about 40 to 130. Its 960,030,365 events (4.6 GB) recounted exactly.

| at minute | 2 | 10 | 17 | 20 |
| --- | --- | --- | --- | --- |
| a log node's directory, MB | 150 | 150 | 150 | 150 |
| the archiver's memory, MB | 27 | 34 | 34 | 34 |
| a log node's memory, MB | 120 | 140 | 152 | 152 |
| etcd's database, KB | 115 | 553 | 639 | 655 |

The log node's memory crept up although its cache is bounded. There were two causes, and no leak.

**Holes in the heaps.** heaptrack showed nothing but the cache, because it misses aligned allocations.
`malloc_stats` showed 127 to 132 MB in use throughout, while the process grew from 161 to 191 MB. The growth was
in the heaps of the two threads that read the disk. The scrubber has them read 2 MB/s into aligned buffers
of all sizes, and nothing else there fills the holes. Runs of 5 minutes at 3 M events/s, on a busy machine:

| a log node's MB, at second | 30 | 120 | 180 | 240 | 300 |
| --- | --- | --- | --- | --- | --- |
| as it was | 151 | 192 | 197 | 199 | 203 |
| aligning by hand, in plain `malloc` memory | 150 | 170 | 174 | 177 | 191 |
| **one heap for all threads** | 142 | 168 | 168 | 168 | 168 |

**Small entries that pin large reads.** A read takes in the gaps between one stream's entries, and each
entry kept its whole buffer alive. At 20,000 events/s a log node held 167 MB, with 12 MB in its cache. Entries
that are under half of their read are now copied, and it holds 31 MB.

A day cannot be waited for, so two runs sped up what might grow:

- 150,000 windows, which is 4 hours' worth, at 600 pulses a second and before these two fixes. No role grew
  with windows but the archiver, by the holes above. Others rose in a few small steps, after stalls.
- 2,400 runs and 300 kills of ingests and a log node, in 11 minutes. Each run adds 1.5 KB to etcd and 2.6 KB
  to each gateway, for its place in the list of runs. Nothing else grew.

`halvard bench long` repeats the long run: 2.4 G events (8.2 GB) through a log limited to 0.4 GB. At b0584b5, on a
busy machine, every count was right, and the largest process of each role had these MB:

| in the two minutes up to | 2 | 6 | 10 | 14 | 20 |
| --- | --- | --- | --- | --- | --- |
| a log node's memory | 124.5 | 131.8 | 134.2 | 136.0 | 136.7 |
| the archiver's | 20.1 | 22.2 | 26.4 | 26.4 | 26.4 |
| a gateway's | 6.5 | 8.1 | 8.1 | 8.1 | 8.1 |
| etcd's | 36.9 | 39.3 | 41.4 | 43.8 | 46.4 |
| a log node's directory | 151.7 | 151.7 | 151.7 | 151.8 | 151.9 |
| etcd's directory | 128.1 | 128.3 | 128.6 | 128.6 | 128.6 |
| its database | 0.1 | 0.3 | 0.6 | 0.6 | 0.6 |

Ingests, roots, mergers, nodes and workers stayed within 0.1 MB. A run before it, at a lower load, had its log nodes at
135.9 MB from minute 10 to the end. etcd's own memory was still rising. In the two faster runs above it levelled off
between 50 and 56 MB. Nothing has run for 24 hours.
