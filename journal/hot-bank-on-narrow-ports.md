# A hot bank on narrow ports

## The problem

With 80% of the events in one bank that changes every 3 s, eight hosts with ports of 800 Mbit/s and a pause every 5 s, [the p99 was 873 to 2,074 ms](two-copies-against-the-release.md). The target is 150.
**A third stripe for each bank takes it from about 1,000 ms to 300 to 600. The target is still missed,** and even traffic missed it in the same runs too.

## The ports, and the roofline

A port carries 100 MB/s each way. The hot bank has 101 MB/s, and the others 25 together. The source's port has 250, and never sent over 150, so it is no limit.
We read the router's counters each second, and each socket's twice. Between faults, in MB/s:

| host | in | out |
| --- | --- | --- |
| A keeper of the bank's larger stripe, which has three of its five nodes | 61 | 61 if it relays |
| The same, with a gateway and a copy of the frames | 74 to 82 | 50 to 67 if it relays |
| The leading root's, with no hot stripe | 15 to 18 | 42 to 50 |
| One that has just woken from a pause, for 2 s | 82 to 95 | |
| The idlest | 8 | 8 |

So we were half right to [suspect the relay](two-copies.md#with-real-ports-the-hot-bank-is-not-mended). Both keepers' ports fill on the way *in*, and the relay's on the way out only beside a leader.

| design | the busiest port takes in, with 20 MB/s of bins and other banks | a piece's two hops |
| --- | --- | --- |
| Two stripes | 81 | 20 ms |
| Three, of one, two and two nodes | 60 | 13 ms |
| Five. Their ten copies put two on some hosts. | 60 | 7 ms |
| Every bank on every host, evenly | 45 | 4 ms |

## Where the time went

We traced each large piece in the source. There were two patterns.

- **With no fault,** a keeper whose port is three quarters full looks slow, and is passed over. It still gets its copy, since its nodes need it. So the relay sends each piece two or three times, which is up to 180 MB/s. That made further hosts look slow.
  It often began 5 s into a run, which is when we suppose that the checkpoint crosses the same ports.
- **The end of a pause cost as much as its beginning, or more.** The woken host's archiver and nodes each fetch what they missed. Its live pieces then waited 200 ms, and other hosts' over 100, probably for the shared cores. Even traffic has this too.

## The options

`tools/facility_test rig --seconds 19 --port 800 --faults pause --traffic "--hot-bank 0.8 --hot-bank-seconds 3"`, with the seeds 63001, 63035 and 63069. The program was about 643e8453, with switches. Every run was exact.
The machine ran nothing else, but **three rigs at once, on ten cores each,** so these are worse than a rig alone. In the first seed's runs its host held back about a core. The first three rows ran together, and fell 8 s behind there.

| design | p50, ms | p99, ms | windows over 250 ms, % | bytes an event |
| --- | --- | --- | --- | --- |
| Two stripes | 6,031, 114, 196 | 8,571, 1,016, 1,069 | 100, 32, 48 | behind, 9.1, 10.2 |
| Two, heavy | 6,208, 82, 74 | 7,774, 798, 1,072 | 100, 28, 36 | behind, 8.5, 8.2 |
| Two, heavy, placed | 6,445, 81, 347 | 7,946, 893, 863 | 100, 31, 63 | behind, 9.1, 9.1 |
| **Three stripes** | 123, 80, 57 | **616, 293, 309** | 34, 13, 7 | 9.0, 9.3, 8.5 |
| Three, heavy | 158, 58, 59 | 674, 446, 382 | 41, 9, 10 | 8.3, 8.1, 8.0 |
| Three, heavy, placed | 124, 62, 82 | 563, 357, 581 | 31, 10, 34 | 8.0, 8.2, 9.0 |
| Five, heavy | 88, 62, 52 | 673, 333, 529 | 29, 11, 11 | 8.6, 8.5, 8.2 |
| Five, heavy, placed | 301, 79, 92 | 1,067, 659, 636 | 69, 25, 26 | 8.2, 8.2, 8.5 |

In even traffic no stripe is heavy.

| design | p50, ms | p99, ms | bytes an event | cores |
| --- | --- | --- | --- | --- |
| Two stripes | 66, 52, 49 | 278, 281, 293 | 9.2, 9.3, 9.4 | 6.4, 6.4, 6.0 |
| Two, placed | 65, 55, 48 | 390, 394, 203 | 9.2, 9.1, 9.2 | 6.7, 6.5, 5.9 |
| Three, placed | 72, 56, 55 | 1,171, 459, 307 | 9.1, 9.5, 9.9 | 7.0, 6.8, 6.5 |
| Five | 78, 50, 45 | 734, 267, 380 | 9.5, 9.4, 9.3 | 7.3, 6.8, 6.4 |

- **Three stripes** were taken. They cost even traffic about 0.4 cores, and its p99 was longer in all three runs. We did not run them there without the other placement. But a hot bank is what fell seconds behind.
  They apply with 6 to 15 log nodes. With more, a bank keeps two, since a third would move archives at an upgrade and we had not measured it there. Like the second, the third was a spare stripe, and waits for the places' key `two_copies`.
- **Heavy** is `alternatives/heavy-stripes-get-two-copies.patch`. A stripe of over 25 MB/s leaves a keeper only if that is silent or takes 100 ms, and sends no third copy. These runs went by a piece's size instead, but for the placed ones.
  **Wrong guess:** the trace made us sure of it, and one run on a busy machine had 280 ms against 377 to 1,401. It saves 0.5 to 1.2 bytes an event beside three stripes, but shortened no tail.
- **Placed** is `alternatives/gateways-leave-room-for-roots.patch`. On eight hosts the roots give way to etcd, and so the leader sends a frame's bins five times. With the gateways one host further on it is four, which saves 8 MB/s.
  But the same bins then come in at three ports and not four, and a hot stripe there took 85 MB/s.
- **Not built:** spare stripes that each have one folding keeper, which would have the third stripe's gain without its cost in even traffic. Nor every bank on every host, which needs other home workers for the shares.

## Three stripes by themselves

The commit that adds them, afc72102, then ran in turn with its parent, one rig at a time on an idle machine, with three new seeds. All twelve runs were exact.
In the parent's third round the machine's cores waited 253 s for their host, against 0.4 to 42 s in the others, so those cells are too high.

| traffic | stripes | p50, ms | p99, ms | windows over 250 ms, % | bytes an event | cores |
| --- | --- | --- | --- | --- | --- | --- |
| A hot bank | Two | 57, 109, 171 | 397, 958, 1,642 | 10, 42, 44 | | |
| | **Three** | 51, 56, 46 | **249, 277, 303** | 3, 2, 4 | | |
| Even | Two | 34, 36, 60 | 121, 131, 362 | | 9.2, 9.2, 9.0 | 5.5, 6.2, 7.5 |
| | **Three** | 35, 39, 31 | 111, 155, 138 | | 9.3, 9.7, 9.2 | 6.5, 6.2, 6.0 |

So the hot bank gains in every pair. Even traffic pays 0.1 to 0.5 bytes an event, and three runs show no change in its waits.

## Who sends what

Even traffic with pauses and two stripes, in one run of 9.3 bytes an event. The target is 8.0.

| hop | MB/s | bytes an event |
| --- | --- | --- |
| Source to log, and the relay | 248 | 6.2 |
| Third copies | 17 | 0.4 |
| Root to log: three copies of the bins, and checkpoints | 26 | 0.65 |
| Root to two gateways | 16 | 0.4 |
| Nodes to two roots | 14 | 0.35 |
| Fetches by archivers, mostly after pauses | 13 | 0.3 |
| Viewers | 10 | 0.25 |
| Records and fetches to nodes | 7 | 0.2 |
| Snapshots, and the rest | 7 | 0.2 |
| What is left, for headers and acknowledgements | 14 | 0.35 |

No one waste is large. By arithmetic, without third copies and fetches, which faults and full ports cause, it is 8.4, and with the best placement 8.1. So 8.0 with pauses needs smaller events, or fewer copies of the bins.

**Wrong guess:** that bins would compress to half. They are mostly planes of 4 bits already. Zstandard at level 1 took 18% off real frames, at 300 MB/s. That would be 0.2 bytes an event for 3 ms a frame, and was not built.

## Four instruments on one machine

`rig --instruments 4 --rate 5M --port 800 --viewers 4` fell 11 to 20 s behind, with exact counts. It says little of [half the machines](half-the-machines.md), for two reasons.
The ten cores were 98% busy. And at that rate a bank's batches go inline, so they took 18 bytes an event, and two ingests' hosts each sent 75 to 99 MB/s.
So **on narrow ports, several instruments just below the size for pieces fill their ingests' ports.** That size was chosen for one instrument on wide ones. Such batches now [go as one piece](one-piece-for-a-quiet-batch.md).

`facility_main 1 2 --seconds 8` had a p99 of 181 and 387 ms on 24 hosts, and 93 and 179 on 48. Most of it came before ingest. But the simulator gives each host the same traffic of other instruments whatever their number,
and has no cores. So it shows only that three slow hosts are met more often among fewer.
