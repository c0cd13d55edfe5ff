# Fewer bins on the network (not kept)

Three changes were built, and none is in the product. [Packing the bins](alternatives/packed-bins.patch) makes them 35% smaller and helps on narrow ports, but [fails one fault test](#why-packing-is-not-in-the-product). The other two showed no gain.

## The problem

The leading root sent each window's bins five times: to three log nodes and two gateways. At 40 M events/s that [filled a port of 600 Mbit/s](port-turns-and-allowance.md#what-fills-a-port-of-600-mbits) before any fault.
The bins could be made smaller, or cross less often. We built both.

## What a frame holds

We took one frame of the reference instrument from an archive. It had the 40 nodes' deltas as they came, in 353 pages, though its two large histograms have 256. Neighbouring nodes share the pages at their edges, and each sends a whole plane for them.
Times are the best of 30, on one core with warm caches.

| form | kB | to make, ms | to read, ms |
| --- | --- | --- | --- |
| The deltas as they came | 855 | | |
| Those, compressed with Zstandard at level 1 | 690 | 1.07 | 0.55 |
| Added up | 692 | 0.09 | |
| **Added up and compressed** | **554** | 0.09 and 0.84 | 0.46 |
| The same, in blocks of 16 kB | 540 | 0.09 and 1.13 | 0.50 |
| The same, with hardly any search for repeats, which needs an experimental setting | 563 | 0.09 and 0.57 | 0.45 |
| The entropy of each page's counts, taken as independent | 485 | | |

So each step saves a fifth, and a coder of our own could save only an eighth more. [Compression had lost for workers' deltas](deltas.md), of which there are 200 a window, each sent once. A frame is packed once, sent five times, and kept.

Adding up changes no format, since no reader ever matched a body's parts with the commit's covers. Compression waits for level 4. The root does both once the summary has left, so only the picture waits for them.
Bodies under 256 KiB stay plain: they load no port, and under 128 KiB [they would be written more often](../docs/internals/storage.md). So do those over 4 MiB, whose pictures would wait over 5 ms. Those two limits are reasoned, and not measured.

## On the rig

`facility_test rig --seconds 19 --faults pause` ran on a virtual machine of 32 cores, with the seeds 916410, 916420 and 916430. One program had a switch for each change.
**Three rigs ran at once, each on ten cores of its own,** so compare only the rows of one round. Every run was exact.

| 600 Mbit/s | p50, ms | p99 | pictures' p99 | over 250 ms, % | bytes an event |
| --- | --- | --- | --- | --- | --- |
| First round: no change | 372, 478, 168 | 1,536, 2,123, 966 | 1,893, 3,046, 1,042 | 91, 75, 61 | 10.3, 11.2, 10.6 |
| **Packing** | 289, 147, 53 | 2,424, 1,206, 295 | 2,989, 1,313, 356 | 67, 45, 4 | 8.9, 10.0, 9.3 |
| The choice of relay | 297, 346, 165 | 2,378, 1,791, 714 | 4,046, 2,211, 1,188 | 80, 66, 54 | 9.9, 10.8, 10.4 |
| Second round: no change | 72, 472, 87 | 310, 1,982, 395 | 556, 2,543, 471 | 12, 66, 21 | 9.9, 11.1, 10.0 |
| **Packing** | 50, 106, 53 | 238, 1,137, 189 | 314, 1,190, 234 | 3, 41, 0.4 | 9.0, 9.7, 9.2 |
| Packing and the choice of relay | 47, 146, 95 | 345, 1,653, 541 | 411, 1,720, 885 | 10, 47, 27 | 9.1, 10.1, 9.6 |

| 800 Mbit/s, 80% in a bank that changes every 3 s | p50, ms | p99 | pictures' p99 | bytes an event |
| --- | --- | --- | --- | --- |
| No change | 61, 60, 46 | 253, 433, 241 | 309, 499, 271 | 9.0, 9.0, 8.4 |
| **Packing** | 67, 63, 49 | 280, 258, 246 | 383, 302, 298 | 8.8, 9.6, 9.0 |
| Packing and the choice of relay | 50, 57, 65 | 280, 343, 256 | 337, 401, 282 | 8.4, 9.0, 9.7 |

With packing, roots sent log nodes 18 MB/s and not 27, and gateways 11 and not 16. At 600 Mbit/s the median was shorter in all six pairs, and the p99 in five. **The aim of 250 ms was met in two runs of six, and for the picture in one.**
A hot bank gains nothing, since its windows are late before ingest, and its remedies' bytes vary by more than the bins save. The aim of 8.0 bytes an event is missed.

In the simulator, seed 2 of `backlog_main` is then live after 22.8 s. Without packing it is not within 25, and seed 4 is not with it. Seeds 0 and 11 take 9.1 and 4.9 s.

## Why packing is not in the product

With it, seed 11 of `FiveHosts.WithHalfToSpareAreLiveAndCarryNoMoreThanBeforeSoonAfterANarrowSpell` is live and exact in time, but fetches 19% as many bytes as it puts, where the test allows a sixth.
We guessed that smaller bins narrow that test's ports, which it sizes by the busiest host's usual bytes. But those bytes differ by under 0.1%. Every seed below is live and exact in time.

| fetched, % of what is put | seed 0 | 1 | 2 | 3 | 4 | 11 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without packing | 4.2 | 13.7 | 8.4 | 13.8 | 15.0 | 5.6 | 10.1 |
| With it | 5.0 | 5.6 | 1.4 | **20.6** | 3.9 | **19.1** | 9.3 |

So it looks like chance, against a limit that lies within the seeds' spread. We did not trace it, and did not change the limit.

The patch has its tests and its pages of the manual. The other simulations that we ran passed, as did the tests that we ran of cut links, upgrades and retention. The longer series of storms did not finish.

## One crossing less

| option | verdict |
| --- | --- |
| A gateway reads the bins from the log node beside it | Not built. It saves two crossings, but every picture [waits for a disk again](early-bins.md). |
| The log's copies are relayed | Not built. It only moves a crossing to another port, and needs a hedge of its own in the log's writer. |
| The standby sends to both gateways | Not built. The far gateway's bins would start to travel only after the commit, and depend on two hosts. |
| The standby sends to the gateway on its own host | [Built](alternatives/bins-from-the-standby.patch) on top of packing, with a simulation that passes. No gain was shown. |

The standby has gathered the same bins, and sends them once the summary has committed. The gateway drops its link to the other root while they come.

**We first took the second round above for this change's gain,** since its switch was on in all of that round, and off in the first. But on eight hosts no root shares a host with a gateway, so the switch did nothing.
The roots were on hosts 4 and 7, and the gateways on 5 and 6, where 5 has a member of etcd, which roots avoid. So the two rounds show how far one program differs from itself.

On 16 hosts at 20 M events/s, on a busy machine, we ran packing alone in turn with a program that had this change and the choice of relay too. Bytes an event were 9.4 and 9.2 against 9.8 and 9.2, and pictures' p99s 93 and 85 ms against 163 and 155.
We did not check where the roots were there. A fair trial needs a placement with the standby beside a gateway, as twelve instruments on 48 hosts have.

**That placement is the next thing to try on few hosts.** With the leader on one of the frame stream's hosts and the standby beside a gateway, the leader's port would carry the bins three times and not five.

## The choice of relay

[This patch](alternatives/live-relay-by-queue.patch) lets the keeper with the shorter queue relay a live piece too. It had once taken the leader's host from 75 to 55 MB/s, and we expected most from it.
Alone it shortened the median a little, and the p99 in two runs of three. With smaller bins it made the p99 longer in all three. The likely cause is that a paused host's kernel shows the shortest queue, but we did not trace that.

## The picture's step

On separate machines the step from a frame to its picture [had a p99 of 270 to 290 ms](half-the-machines.md). We guessed that viewers of a paused gateway simply wait. They do not: the page and the C++ viewer move their views after 60 ms, and Python asks the gateway that brought the frame.
By reading the code, two gaps are left, and nothing was changed for them:

- A gateway that stops between a frame and its picture is noticed only at the next frame, which makes about 170 ms. Python then waits 0.5 s. That takes a pause which begins in those few milliseconds, so it cannot set a p99.
- The thread that paints has a lower priority, and those hosts were short of cores. On six cores, the picture's was the longest step of 21, 48 and 21% of windows, and at the usual priority of 63, 10 and 4%. But frames' own p99s were then 1.5 to 10 s, against 0.8 to 3.1, so that proves nothing.
