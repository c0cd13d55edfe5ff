# The archive, and the recount that reads it

## Following the log, not moving its segments

The starting design moved sealed segments. But a segment lasts as long as its writer, which may be
days, and its entries share files with other streams. So the archiver is an ordinary reader of
committed entries, and writes one series of chunks for each stream. That also gives it one clean copy,
with no fenced writer's entries, in the order that a recount reads.

It syncs each batch, reads it back past the page cache, and only then releases it. At 40 M events/s it
takes 207 MB/s and 0.17 to 0.24 cores. About two thirds of that is receiving the bytes.

Its effect on frames was below the noise of a busy machine. In 20 s runs of `halvard bench quiet`, the
wait's p50 and p99 were 27.6 and 50 ms, then 28.0 and 40 ms with it, and 29.2 and 126 ms in one run
with `archivers = 0`. Without it no file is ever reused, so that is not a clean comparison either.

A second log store with no trimming would have needed no new code. It was rejected without a
measurement: its index is in memory (about 1.5 GB a day at 720 entries a second), and one run could
not be deleted from its shared files.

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

## A long run

`examples/small.toml` ran for 20 minutes at 0.8 M events/s with a log limit of 0.5 GB, while the load
average was about 40 to 130. Its 960,030,365 events (4.6 GB) recounted exactly.

| at minute | 2 | 10 | 17 | 20 |
| --- | --- | --- | --- | --- |
| a log node's directory, MB | 150 | 150 | 150 | 150 |
| the archiver's memory, MB | 27 | 34 | 34 | 34 |
| a log node's memory, MB | 120 | 140 | 152 | 152 |
| etcd's database, KB | 115 | 553 | 639 | 655 |

The log node's memory crept up in steps although its cache is bounded. The cause was not found; heap
fragmentation after stalls is the likeliest.
