# How long a source waits for a takeover

## The problem

Each move in an outage lengthens a source's limits, and a takeover got four times the usual one. So when
the outage ended, a source could be deep in a long wait at an ingest that was still unwell, while the
other ingest worked. Promise 4 allows 5 s.

The guess was 8 s, at an ingest that does not answer. Both halves were wrong: silence never got much
more than 2 s, and an ingest that answers got 12 s, or ten times that if it was saving for others.

These are the longest waits from the outage's end until a batch is saved, in simulation, over 24 outages
of 30 to 55 s (`tests/source/opening_test.cpp`):

| one ingest stays | before | a limit on each step | **and a ping every 100 ms** |
| --- | --- | --- | --- |
| well | 0.07 s | 0.07 s | 0.21 s |
| paused | 2.1 s | 2.1 s | 2.3 s |
| without power | 2.2 s | 2.2 s | 2.5 s |
| cut from the log | 12.4 s | 4.6 s | 3.1 s |
| cut from etcd | 12.2 s | 5.9 s | 3.9 s |
| cut from etcd, and saving for another source | 45.7 s | 5.4 s | 3.7 s |

## Options

- **A limit on the whole takeover.** It would have to be under 4 s. With 0.2 s of latency a takeover needs
  about 5 s, and leaving breaks it off, so none would ever finish.
- **Opening at both ingests.** Two slow takeovers would fence each other.
- **A limit of 2.5 s on each step (taken).** An ingest already answers each ping with what its takeover is
  waiting for. A slow one says something new at each step, and a stuck one repeats itself. The old limits
  stay as the outer bound, so a wrong reading costs only time.

Pings used to slow down with the limit for silence, to one a second, which blurred each step by as much.

The new limit applies only before a source has sent anything on its link. A source whose backlog is
under way waits as long as before, so it is no more likely to join the others on one ingest.

| | before | after |
| --- | --- | --- |
| A takeover with 0.4 s of latency | 12.8 s | 10.5 s |
| With syncs of up to 2 s: batches saved of 3,599, and moves (means of 16 seeds) | 3,489 and 8.0 | 3,495 and 8.2 |
| The same with 4 s | 2,070 and 22.4 | 1,849 and 22.8 |
| The same with 8 s | 448 and 16.9 | 508 and 18.9 |
| Real processes, powder at 40 M events/s: sources at each ingest after 8 s of silence (two runs) | 7 and 4, twice | 7 and 4, twice |
| The same after 8 s with everything dead | 5 and 6, 8 and 3 | 5 and 6, 8 and 3 |

## What is left

- A single step that always took over 2.5 s, such as a swap in etcd, was broken off every time. That has since ended: `SlowSyncs` opens every stream with syncs of 3 s in etcd.
- Once its stream is open, a source may wait 30 s at an ingest that saves only for others. That is
  what keeps it in place in an overload.
- The three adaptive waits stay. Each answers a fault that was measured: a pause, a slow log, and
  [stalls of a real network](scaling.md).
