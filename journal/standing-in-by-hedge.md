# Standing in by the hedge

## The problem

Every window waits for the slowest of 40 nodes. In the facility test that wait was 35 ms at p50 and 879 ms at the worst p99
([facility-test.md](facility-test.md)). A node on a slow host answered probes, so it was given 300 ms. Its stand-in then needed a
new link, and fetched its pieces from afar, because a stripe's nodes all sat on one host. A hedge added on top of the old
rules had lost. So we replaced those rules ([standing-in.md](standing-in.md)) instead: probes, `Alive`, `Brake`, thrift, and seven durations of `Lane`'s.

Unless it says otherwise, each figure is from `facility_main`: 20 s with three slow hosts and a host failing every 5 s, in ms. Its p99
is the second worst of 200 windows, so it is noisy. It has no CPU time.

## What we built (7cc42da, 9715133)

- **One hedge for each lane, and one excuse.** A lane is late only if its window is twice as old as its siblings' median, and as the
  quickest of the same source. The first covers an overload, and the second one source's backlog. They replace the rules for
  backlogs, shared causes and busy children. Siblings with the same home do not count, or two lanes of one dead node would excuse each other.
- **The home always folds.** We had planned to move the order to whichever child was quick. But each window that a home misses is a
  gap in its workers' totals, and a replay costs more than the fold. Passing the stand-in's deltas to the home would save bytes only
  where pieces missed their keeper, and needs unsummed deltas and more links. We did not build it. A late home is told to `Skip`, so
  it sends no backlog. Only when it is over 8 windows behind does it stop folding them, and replay in the background.
- **Ready links, but no standing readers.** We had planned for stand-ins to follow the records all the time, which would triple the
  nodes' reads of the log. A stand-in already has links to those log nodes, since it serves the same source. So a cold
  reader costs one round trip, against a wait of 20 ms or more. We did not build them either.
- **One fold for all parents.** `FoldStream` keeps 8 windows. A parent whose link is full is dropped from the stream, and joins again later.

| before and after, with 2 mergers, seeds 0, 1, 2 | p90 | p99 |
| --- | --- | --- |
| Probes | 122, 172, 178 | 255, 257, 231 |
| The hedge alone, as first written | 439, 172, 391 | 1,363, 268, 969 |
| **With a stripe's nodes on its three keepers** | 66, 63, 81 | 129, 98, 187 |

On 48 machines with pauses, the worst p99 went from 1,031 to 291 ms, together with other changes.

## What went wrong on the way

- **The hedge alone was worse than probes.** A lane began again with its first stand-in after each window. Where that shared the slow
  host, it asked the same slow children for ever. The turn now goes on until a window is in time, which took
  one seed's p50 from 188 to 61.
- **Slow lanes lengthened their own wait.** `Patience` follows peaks, so two slow lanes of five raised it past their delay. A late window no longer feeds it.
- **A worker in a crash loop was never adopted,** if each life lasted for one window (278007d).
- **A lagging node's wait was shown as ingest's,** since it stamped a window with the last record that it had read (69af45a).

## Trade-offs

These runs had the new log reader and no mergers. Each variant had the same slow hosts and faults, and none was a root's host.

| seeds 0, 1, 2, 3, 4, 11 | median p50 | p99 | messages a second |
| --- | --- | --- | --- |
| **Standing in when late** | 44 | 161, 150, 109, 84, 64, 118 | 21,400 |
| Two nodes always fold (`alternatives/two-nodes-always-fold.patch`) | 47 | 117, 156, 96, 65, 54, 95 | 26,900 |
| A stripe's nodes on one host | 44 | 248, 152, 568, 294, 124, 163 | 22,000 |
| 8 mergers | 47 | 165, 283, 130, 184, 79, 196 | 22,400 |
| 40 stripes | 40 | 140, 101, 122, 104, 86, 115 | 34,000 |
| A stand-in stays for 3 windows, not 20 | 43 | 145, 149, 105, 92, 74, 99 | 21,400 |
| A least wait of 5 ms, not 15 | 44 | 144, 236, 111, 92, 69, 122 | 21,400 |

**Two nodes always folding** takes about a sixth off the p99. It costs a quarter more messages, and doubles the folds and the fetches, which
the simulation does not charge. On machines the log nodes' threads serve those fetches and are already the busiest, and on one machine nodes and workers take
0.9 of 3.2 cores. So it lost. It is the first thing to try where cores are spare.

**Mergers** lost again. With 200 nodes and no trouble, none had a p50 of 49 and 50, and 12 had 51 and 53. So the default is none (45435e9).

**40 stripes** were no better at p99, for 60% more messages, and lost clearly on machines. They also leave a node no stand-in beside its pieces. We stay with 16.

How long a stand-in stays hardly matters here, so it is now 10 windows. On machines a seventh of the nodes' fetches were stand-ins', with 20.

## Fetching before the window closes

A node reads records lazily, so that one message brings a window's. Inline events come early once they pile up, but a list of pieces is small. So
all six pulses' pieces were fetched after the close, through the log node's one thread. Now the record one pulse before the close wakes readers too. At first it
did so only if it listed pieces itself, and a test with stragglers showed that small closing batches then gained nothing.

| one very busy machine, 40 M events/s, three alternating runs of 8 s | p50 of the whole wait | p50 of the log's stage | cores |
| --- | --- | --- | --- |
| Only the close wakes | 39.6, 38.3, 28.5 | 18.0, 16.8, 11.6 | 3.1 to 3.4 |
| **One pulse before it too** | 32.7, 27.5, 24.6 | 11.4, 8.1, 7.2 | 3.4 to 3.5 |

Two pulses before had 83, 188 and 31, but the stage before the log was slow in the first two, so they say little. In the simulation it costs
a tenth more messages and gains nothing, as a local fetch is free there. It has not been measured by itself on separate machines.

## What is left

- The tree's code grew by a tenth, because of the shared fold. The lane itself shrank.
- A stripe of two nodes has only one stand-in beside its pieces.
- One machine's target of 30 ms at p99 is not shown. On a machine with a load of 20, at 40 M events/s with a fault every 1.5 s for 16 s, p50, p99 and max were
  21, 51, 107 and 24, 72, 77 with faults of workers and nodes, and 31, 66, 78 with faults of every role. A paused node costs the hedge's wait,
  which is at least 15 ms, on top of the usual 20.
