# One piece for a quiet batch

## The problem

A bank's batch was cut into pieces from 64 kB, which is 8.6 M events/s for `powder`. Below that it went inline: to ingest, on to three log nodes, and on to its readers. Two archives then wrote it again.
So twelve instruments at 4 M events/s wrote 19 to 23 bytes an event, and on separate hosts such instruments [filled their ingests' ports](hot-bank-on-narrow-ports.md#four-instruments-on-one-machine).
A hot bank's seven quiet siblings have batches of that size too.

## The floor

At this rate a copy of an event is 3.7 bytes, and a copy of the frames 0.8 to 1.1. Two copies of both, with snapshots and padding, are [9.8 bytes written](disk-budget.md#where-the-written-bytes-go), so the target of 9 cannot be met.
On the network two crossings of the events are 7.4 bytes. Bins and viewers add 37 MB/s, which is 7.4 more at 5 M events/s.

## The options

| option | what we found | kept |
| --- | --- | --- |
| Cut smaller batches, as large ones are | In the rig at 8 M events/s, 19.5 bytes an event fell to 15.1, but cores rose from 3.1 to 4.1. That is one pair on an overloaded machine. | no |
| The same on one machine, with one stripe a bank | See the next table. | no |
| **One piece on the first stripe, with the width of an inline batch** | See [below](#what-it-gains-by-itself). | on separate machines |
| One piece in the log node's shared journal, with no file of its own | By arithmetic it saves one copy of five, and still costs a piece's messages. Not built. | no |
| Six pulses in one sync | Acknowledgements would wait 100 ms, and [spools and sources' choice of ingest](fewer-wake-ups.md#not-built) go by them. Not built. | no |

**Wrong guess:** that the size for pieces was simply too high. But a batch that is cut wakes all 25 of its bank's workers and five nodes, where an inline one [wakes one of each](quiet-sources.md).
The row `facility` showed that, in one run of 4 s each under a profiler, on an otherwise idle machine of 32 cores:

| twelve at 4 M events/s, on one disk | bytes written an event | cores | log nodes | archivers | workers and nodes | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **Inline** | 19.0 | 8.9 | 3.2 | 1.0 | 1.2 | 22 |
| Pieces from 13 kB, with one stripe a bank | 13.1 | 21.3 | 6.9 | 3.0 | 6.1 | 195 |

A narrow width would take the workers' and nodes' 5 cores off again. But the rest is the price of about 10,000 syncs a second on one disk, and it buys a third of the bytes. So **one machine stays inline, and its row stays at 19 bytes.**
To do better there, several streams' chunks must share one file of the log, which is [a new unit of the archive](where-the-logs-bytes-go.md#the-bytes).

Separate machines have a disk each, and must take three times as many pieces at the full rate anyway.

## The design

No format changed. A record could already list fewer pieces than its source has stripes, and give them a width. So the source sends the whole batch as the first stripe's piece, and ingest narrows a batch of one piece
as it does an inline one. The first share's node is beside that stripe's keepers, so nothing is fetched. If ingest finds the pulse busy after all, the other nodes fetch their blocks.

The source decides by the layout that it already gets. Sources of release 0.4.0 go on sending such batches inline, and so do all sources at level 3.
The least size of 16 KiB was chosen by arithmetic, and no other was measured: below it, an instrument's eight banks put under 25 MB/s on its ingests' ports.

## What it gains by itself

`tools/facility_test rig --seconds 14 --port 800 --rate 8M --faults pause` ran on an otherwise idle machine, three times in turn with the seeds 63301 to 63303. The program was a18e61e6, with this rule switched off and on. Every run was exact.

| | bytes an event on the network | into and out of ingests, MB/s | p50, ms | p99 | longest | pictures' p99 | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Inline | 19.8, 19.7, 19.9 | 92, 93, 86 | 21, 18, 18 | 96, 49, 47 | 196, 56, 67 | 146, 75, 63 | 3.3, 3.4, 3.1 |
| **One piece** | 14.4, 13.8, 13.6 | Too few to be listed | 15, 15, 15 | 51, 51, 37 | 123, 54, 52 | 65, 64, 59 | 3.2, 3.1, 3.1 |

So it saves 30% of the bytes and 4 ms of the median, for no more cores. Three runs do not show a shorter tail. Log nodes sent archivers 12 MB/s in place of 54, since those now take the pieces over. The rig has no disk, so the bytes written were not measured, nor the syncs' cost on separate disks.

These are one pair each on a busy machine, with no fault, so only their bytes count:

| bytes an event on the network | inline | one piece |
| --- | --- | --- |
| 5 M events/s | 23.0 | 17.1 |
| 40 M events/s, with 85% in a bank that changes every 3 s | 8.6 | 7.4 |

## How it was checked

`tests/pieces/test_quiet_batches.py` plays such batches into four hosts, and kills a keeper. Its first test fails with the program before. The rig at 5 M events/s with a pause, a cut, a kill and a hot bank was exact, and so was its recount.

The storms' batches are far below 16 KiB, so they do not take this path. We ran 72 seeds of `storm_main` once with a patch that sends about two batches in three as one piece, and none failed.
The independent check places its hosts by role, so it does not take this path either.
