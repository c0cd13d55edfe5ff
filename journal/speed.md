# Closing the gaps in speed

At e3faf97 the wait with no faults had a p99 of 29 ms, and the cluster took 4.05 cores. The log stage was
the largest. We suspected the archiver, whose lazy reader was sent a whole window just as that closed.

Three runs of 12 s each, at 40 M events/s with one viewer, on an idle 32-vCPU machine, in the order run.
The switches are in `alternatives/speed-variants.patch`.

| | wait p50, ms | wait p99, ms | cores |
| --- | --- | --- | --- |
| before | 20.6, 20.7, 21.3 | 28.2, 29.6, 29.4 | 4.16, 4.20, 4.23 |
| archiver by pulse | 17.0, 15.5, 18.4 | 24.4, 22.0, 27.3 | 4.10, 3.91, 4.18 |
| archiver 20 ms after the close | 15.8, 15.4, 17.1 | 21.1, 21.4, 26.4 | 3.99, 3.79, 4.24 |
| **that, and notices once a window** | 15.2, 16.0, 20.6 | 22.0, 21.7, 29.3 | 3.67, 3.74, 4.25 |
| those two, and huge pages for `malloc` | 33.7, 15.2, 16.3 | 79.3, 20.1, 22.5 | 4.59, 3.57, 3.71 |
| those two, and `SCHED_BATCH` for workers | 14.7, 15.8, 18.8 | 20.5, 22.0, 27.8 | 3.52, 3.67, 3.99 |

The suspicion was right. Delaying the archiver took over 2 ms from the log stage and as much from the
commit, whose sync had met the archiver's writes. Huge pages gave the worst run of all, and `SCHED_BATCH`
gained less than the spread, so we took neither.

**The gain in the wait did not hold in the final runs.** On another machine, 57bb010 took 0.2 cores less
than 8ea906e, with a median 1 ms lower, but its p99 was 45 ms against 31 ms. Between the two lie these
changes, delivery by size ([delivery.md](delivery.md)), and changes to how workers dial the log and
rebuild. It was there with no archiver, too. We never bisected it: with fewer
bytes and a smaller cache, such a machine gave 23.5 ms.

## The first window of a large instrument

With 5 M pixels, the first window took 578 ms, while 200 workers each worked out a million scales. A change
of binning would cost the same. A worker now works out 65,536 at first, and more with each fold. A pixel with
no scale yet takes the exact path that events near an edge already take. The groups' formula is checked
only at each group's ends. The worst wait of the warm-up was then 130 and 100 ms, in two runs. The 9 cores
that such an instrument takes were not reduced.

## Stalls of the log

On three machines, runs that wrote more than about 13 GB saw acknowledgements stop, for 0.2 s to 10 s, with
or without faults. We first blamed the rate of writing, and suspected the log's trimming too. It was the
number of distinct blocks: see [log-footprint.md](log-footprint.md).
