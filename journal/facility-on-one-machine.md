# Twelve instruments on one machine

`halvard bench facility` runs 3,000 processes and 150 viewers, at 4 M events/s for each instrument.
Every run below was exact, the collapses included. The *busy* machine had a load average of 20 to 50 from
other work. The *quiet* one had 32 slower vCPUs (Zen 3) and one virtual disk.

## One instrument: the cost is in waking up

One instrument took 1.40 cores, and its generator 0.25. Folding was under a tenth of that.

| role | cores | wake-ups a second | system calls a second |
| --- | --- | --- | --- |
| log nodes | 0.39 | 3,900 | 21,600 |
| workers | 0.31 | 2,600 | 10,800 |
| nodes | 0.29 | 3,600 | 22,000 |
| ingests | 0.10 | 700 | 9,400 |
| mergers | 0.06 | 870 | 4,000 |

A process that runs ten times a second is always cold, and each wake-up cost 70 to 150 µs.

## Three held, and twelve collapsed

Three instruments had a p99 of 23 to 34 ms on the busy machine. Twelve waited 11 to 18 s there. We found
four things, of which the first three are remedies for lateness that made more lateness.

1. **Stand-ins for everyone.** A parent could not tell a starved child from a paused one. Each lane
   took up to two stand-ins, at two levels, and each began with new reads of the log and new tables.
2. **Surveys.** A gateway whose frames are late asks why, and each question made `halvard up` read
   `/proc` for every process: 0.8 cores, against 0.01. It now looks only at those that were asked about.
3. **Sources changed ingest,** up to 106 times for an instrument in a run of 9 s. That is already
   [damped](switching-ingests.md). It stopped when the starvation did, and we changed nothing.
4. **Fresh memory.** The kernel's handing out of new pages was 15% of all CPU time, and log nodes took
   158,000 page faults a second while their caches grew.

### Probing before standing in

Halfway to its deadline, a parent now asks the late child whether it is there. A silent child is
replaced as soon as before. One that answers gets 300 ms, or 2 s if most of its peers are late too. A node
whose workers are all late says so, or a node with one paused worker and no other would cost 300 ms.

We did not take the simpler rule of never standing in while most peers are late, since one lost machine
may hold most of a merger's nodes.

The probe had two more uses. Subscriptions need no heartbeat. And the root no longer waits 55 ms so that
a merger can first replace its own node: a merger that is doing so answers. On the quiet machine a paused
merger cost 81 ms before that change and 51 ms after it, in one run each.

Probes did not help a machine that had far too few cores: with 9 cores to be had, waits were still over
20 s. With about 19, and with [smaller events](event-packing.md) too, the p99 was 0.5 to 1.2 s. The two
changes were not measured apart. The quiet machine still collapsed, to 2.4 to 5.7 s, while the cluster
and its generators took 24 cores. It held once the surveys, the gateways' sums, the generator and the
log's messages had brought that to 17.

## Then the disk

With the cores in hand, all twelve instruments' waits rose and fell together, in the two stages that
sync. Each row is three or more runs on the quiet machine, and gives the range of p99 over the instruments.

| | no faults, ms | the other eleven in the storm, ms |
| --- | --- | --- |
| six log nodes that each keep 768 MiB, five runs | 56 to 124 | 24 to 298, and once 2,200 to 8,700 |
| the same in memory, with no disk | 13 to 37 | 12 to 37 |
| **the six keep as much as three would** | 14 to 33 | 21 to 31 |

A separate program's 4 kB syncs took up to 303 ms in the worst run, and at most 16 ms in the last row's.
Its sleeps were never more than 8 ms late. This disk slows down once some 13 GB of distinct blocks have been
written ([log-footprint.md](log-footprint.md)), and the storm comes last. The last row was measured in
another virtual machine of the same kind, so part of its gain may be luck. The archive grows all the
while, so a longer run would meet the same limit.

In the last row's storms, the struck instrument had a p99 of 47 to 55 ms, and no frame was partial. For the
others, the median of storm over quiet was 1.00, 1.17 and 0.90. **Nine of the 33 ratios were above 1.2,**
the worst 1.64, which was 14 ms against 23. Three were below 0.8. A p99 of 200 windows is about the second
worst of them, so runs of 20 s cannot resolve 20% of it.

Our first comparison flattered the storm, because the quiet run came first and paid for the growing
caches. The warm-up is now 10 s.

The cluster takes 14.0 to 14.7 cores and 13 GB. That is 1.2 cores an instrument, or 1.0 without the
gateways. Log nodes, workers and nodes take about 3.2 each, and gateways 2.2.

## What we tried and did not keep

The first two are single runs on the quiet machine. The others ran side by side on the busy one, with 80
workers on 16 nodes at 1.6 M events/s; they give the cores of the workers and of the nodes.

| | result |
| --- | --- |
| 12 or 24 log nodes, not 6 | 15.5 and 17.1 cores against 14.7, for a similar wait. The run with 24 was at nice 10 too. |
| Workers, nodes and mergers at nice 10 | No gain in three runs, though the host disturbed two of them. |
| The C++ library linked in, at a fixed address | 0.103 and 0.100 against 0.114 and 0.106. It gives up address randomisation, and spdlog brings a second copy. |
| The same, with the code in huge pages | 0.099 and 0.098 against 0.113 and 0.104. |
| One worker folds all its node's shares | 0.057 and 0.098 against 0.117 and 0.114. |

The last is in `alternatives/one-worker-a-node.patch`, which applies to commit ca85bc3. It would save
about 0.2 cores an instrument. But it leaves four workers in five idle, which an operator can have
by asking for fewer workers.

We kept one small thing: the event loop no longer wakes for a deadline that was cancelled. That is 13%
fewer wake-ups in nodes, and only 3% less CPU time.

## A source that is always late

On separate machines, `highres` had 228 partial frames in 17 s with no faults. It does not on one machine.
The root's deadline learned only from windows that were complete in time, or that waited for the tree
alone. If a source's events always take over 65 ms longer than the timing records to reach the log,
there are no such windows, and so it never learned. Our reading of why it was `highres`: its events are sent
at another moment than its timing records, so the two do not queue together.

The deadline now also learns from a late source's window, if that is complete within 200 ms. In the
simulator, with sources 100 ms late, there were 52 partial frames in 5 s, and now there are none after the first
second. The first few remain. A later run on separate machines had none, but at 10 M events/s instead of 15.
