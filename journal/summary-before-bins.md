# A frame's summary commits before its bins

## The problem

[frames-in-the-log.md](frames-in-the-log.md) put a frame's bins into its commit. At 40 M events/s they are 740 kB.
Between machines one connection carried 0.5 to 1.7 Gbit/s, so every frame waited for the root to copy them to three
log nodes before a viewer heard of it. In a probe of the facility's traffic on 48 machines, that route had a median
of 53 to 65 ms and a worst p99 of 118 to 324 ms. Without it they were 25 to 29 and 66 to 84 ms.

## The options

1. **The roots keep the bins and paint; gateways relay.** Deltas go to both roots. This was the plan, and was not
   built. Bins would cross the network twice and not eight times, which saves about 1.1 bytes an event. But the roots
   need a replicated store with repair for old windows, and a protocol for fetching from each other, beside refolding.
   With both roots away there are no pictures at all, and the released data needs a second way of reading.
2. **The frame stream commits heads, and a new stream has the bins.** Every reader of bins (follower, sums, recalled
   windows, recount) must then join two streams, and tell old entries from new.
3. **A new stream commits heads first, and the frame stream follows unchanged.** Built, in ac17c96. Only the gateway's
   feed and the standby read the new stream. Released data needs nothing. The one new recovery is refolding.

No hash of the bins is needed: they are written only after their summary has committed, by the root that composed it
or from the same shares of the same events. Refolded bins are checked against the published tallies.

Writing both streams at once would save pictures one small commit. The model shows why not: the streams are fenced
one by one, so two roots can each hold one, and commit different frames under one number.

The standby does not subscribe in advance. Unless mergers and nodes shared a fold between two parents, that would
double the tree's work. A root's machine is 1 of 48, and a takeover delays one or two of the 50 windows between
faults, so it cannot reach the p99. In the runs below, the longest wait after a root was killed was 19 ms.

Later, [own-gateways.md](own-gateways.md) brought the crossings down to two in another way.

## Figures

In the simulator, with bins widened to 800 kB a frame and the ports of log nodes and gateways limited. Medians of 90
windows, in ms from the close:

| port | frame, before | frame, after | bins at a gateway, before | after |
| --- | --- | --- | --- | --- |
| 0.5 Gbit/s | 47.8 | 8.9 | 48 | 50 |
| 1.7 Gbit/s | 20.2 | 9.2 | 21 | 23 |

On one quiet machine of 32 cores at 40 M events/s, cef005b against ac17c96, three alternated runs each of
`halvard bench faults --every 2 --seconds 24`, and then of `crowd_main powder 150 10` without faults:

| | before | after |
| --- | --- | --- |
| Wait under faults, p50, ms | 13.1 to 13.5 | 11.2 to 11.9 |
| p99 | 44.8 to 47.2 | 42.7 to 46.9 |
| The commit's part, p50 | 2.7 to 2.9 | 1.2 |
| Cores | 2.76 to 2.78 | 2.81 to 2.86 |
| Log to roots, MB/s | 14.1 | 7.4 |
| From a frame to its fetched picture, p50, ms | 48 to 50 | 45 to 49 |
| p99 | 61 to 65 | 64 to 66 |

So it costs 3% more cores, for a second stream's syncs and readers. It was not measured on separate machines.

The picture's wait was not the bins' way: a request queued behind the painting of 450 live views. Requests now go
first, and each turn of painting still takes one live view. In one run at 2 M events/s on a busy machine, the wait was
then 18 ms, with a p99 of 26. It has not been timed again at full rate.

## What went wrong

- Each stream first had its own estimate of the log's delay, for deciding when a root should give way. No frame waits
  for the bins, so they now simply get the longest allowance, 2.3 s.
- With slow disks, 2 seeds of 20 had four takeovers. The bins were not the cause: a new leader was replaced while it
  still read the timing stream back. It is now excused until its first frame, for up to 2 s.
- Refolding 2.3 s of frames held live frames back by up to 300 ms, though 1 s of them cost nothing. The older pieces
  came from the archives, and a node then asked the archives first for every reader's pieces, live ones too. Any
  replay did that. The preference now belongs to the reader that needed it.
- Adding an empty stream changed the archive storm's draws, and showed a deletion that left a hole (a1b23d6).

## What is worse

A fresh picture needs the newest summary's bins. If every root dies between the two commits, only stale pictures and
finished runs can be had until one returns. Before, the last frame was always whole.
