# Measuring the wait without flattering it

## The problem

The headline figure is a p99 under faults, and there are many ways to make one look good by accident.
The benchmark was written before the cluster first ran, so that its rules could not bend to the results.

| temptation | what `halvard bench` does |
| --- | --- |
| Start the clock at a stamp in the frame. A late source then costs nothing. | It starts at the ledger's due time, which no process of the cluster has touched. |
| Take samples from the frames that came. A window that never completes then has no sample. | It walks the ledger's windows, and one with no complete frame is infinite. |
| Time one viewer. | It times every viewer that keeps reading, while slow and stuck ones disturb them. |
| Draw victims at random. With 200 workers among 261 processes, 18 faults would miss both roots in 87% of runs. | `halvard chaos` deals from a deck of role and kind, and strikes the leader where there is one. |
| Ask processes for their CPU time at the end. Killed ones then cost nothing, and etcd is left out. | It reads the kernel's clock of every process four times a second, and adds up the growth. |
| Drop the warm-up. | Its counts are checked, and its waits are printed on a line of their own. |

## One process or several

The generator, the viewers, the meter and the judge are separate commands that meet only in a directory
of JSON lines. A preset merely starts them. So the same judge serves a cluster on other machines, the
clients' cores can be told from the cluster's, and the judge is a pure function with unit tests. The
cost is a few megabytes of records a minute. No single-process version was built.

## What it showed at once

The first run of `examples/powder.toml` (20 s, 150 viewers, on a machine with a load of about 13 from
other work) was exact, with a p99 of 31.6 ms on 3.5 cores. The stages put 18 ms of that p99 in the log.

The next ran for 60 s beside a full build, at a load of 68, and printed `inf`: 3,210 of its 3,600 pulses
were in no complete frame two minutes after the load had ended. A benchmark that sampled only the frames
that came would have reported a slow run. It was a cluster that never recovered.

Pinning the whole cluster to two busy cores for 15 s reproduced it. The first guess, a deadlock in the
tree's flow control, was not the cause that we found. The counters showed 170 GB sent from the log to
nodes whose workers folded nothing: the nodes had their events, and lacked the *timing* stream. The log
had released it by age, so some 300 readers had turned to the archiver. Each asked again every second,
and the archiver still carried out every cancelled read, on the one thread that also wrote.

## d31e269 against c06fc0c

[earlier-figures.md](earlier-figures.md) has every run. The cluster takes 36% more cores than the release, where 20% was
allowed, and the ranges do not overlap. The hope that pieces would shorten the wait on one machine did not hold: the
median is 2 ms longer. We did not bisect either.

The run with a p99 of 121 ms had its longest wait in the 5 s after the root was paused. That fault cost 52 and 66 ms in the
other two runs. Ingest, log and commit all reached 80 to 98 ms in that run, and acknowledgements 186 ms, which a root takes
no part in. So we suspect the shared disk, but did not show it.

## f0e59404 and 19ea79ca against 14da856, the baseline and the peers

[performance.md](../docs/performance.md) has the figures. The seeds were 5511 to 5513, and then 5521 to 5523.

| side | each run's length, s | its virtual CPUs' wait for the host, s |
| --- | --- | --- |
| 14da856 | 177, 167, 168 | 110.7, 2.2, 7.0 |
| f0e59404 | 267, 268, 272 | 3.7, 4.8, 5.5 |
| The baseline, Flink and NATS | 78, 73, 70 | 72.6, 1.7, 0.9 |
| 19ea79ca | 300, 371, 331 | 10.2, 3.4, 4.6 |

- The host was far quieter than for bcd6daef, so the shorter waits since then cannot be credited to the code.
- Ratios got worse on the quiet host. The examples' p99 of 23 to 35 ms is shorter than before, but the reference instrument's fell from 53 to 16 ms. In other rows it ranged from 16 to 27 ms, so one run cannot resolve 20%.
- The slowest frame of each `faults` run came 0.1 s after a root was paused (45 ms in the commit), 0.2 s after a log node was killed (49 ms in the log, and 29 for the bare writer), and 3.4 s after a node was paused (79 ms from source to ingest, and 59 for the bare writer).
- Of one instrument's 2.7 cores, log nodes take 1.15, archivers 0.47, workers 0.46 and nodes 0.25. Against 14da856 the gain is nearly all the nodes', which took 0.60.
- The slowest file of `loop` took 11 s in all three runs, where the median took 1.8. So it is not noise. We did not look for the cause.
- `packets_bench.py` ran too, but we kept only its last lines, which were the cluster's log and not the rates.

## Earlier figures for one machine

These are superseded. They come from otherwise idle virtual machines with 32 vCPUs (AMD Zen 3) and one virtual disk, which
took 520 MB/s at 40 M events/s. Every run was exact. Unless runs are listed, a figure is the median of three seeds, with the
worst in brackets.

### With pieces and two archive copies

f3078a2 alternated with c06fc0c, in three runs each of `halvard bench faults --seconds 45` on an AMD EPYC. The wait's p99
was not recorded, and the sections below were measured before both changes.

| measure | f3078a2 | c06fc0c |
| --- | --- | --- |
| Longest gap between frames, ms | 428, 165, 186 | 155, 145, 136 |
| CPU seconds of the whole benchmark, with generator and viewers | 342, 305, 336 | 285, 306, 287 |

### The reference instrument

Commit 24ca370 alternated with the tag `baseline`. Each row's command follows `halvard bench`.

| measure | command | target | figure | | `baseline` |
| --- | --- | --- | --- | --- | --- |
| Wait under faults, p99 | `faults` | 250 ms | 162 (1,231) ms | met in two runs | 5,749 (8,782) ms |
| The same, max | | 1 s | 0.34 (1.9) s | met in two runs | 6.5 (9.0) s |
| Longest gap in that run | | 400 ms | 371 (576) ms | met in two runs | 1,436 (2,092) ms |
| Longest gap under worker, node, merger and log faults¹ | `gaps` | 200 ms | 139 (257) ms | met in two runs | |
| Cores | `cores --seconds 12` | 4 | 2.41 (2.61) | met | 4.50 (5.12) |
| Wait at 120 M events/s, p99 | `rate --seconds 12` | 250 ms | 35 (43) ms | met | 14,637 (30,216) ms |
| Wait with no faults, p99 | `quiet --seconds 30` | 25 ms | 18 (28) ms | met in two runs | 877 (1,087) ms |
| Partial frames in that run | | 0 | 0 (0) | met | 5 (7) |
| Its stop, to final totals | | 1 s | 46 (60) ms | met | 87 (200) ms |
| Fold on one core | `fold` | 450 M events/s | 435 (397) M/s | **missed** | 107 (103) M/s |

¹ At 5963eae, and not alternated. A paused log node also cost a gap of 240 ms in one `faults` run.

With no faults the median wait is 13 ms: source to ingest 2.9, log 4.8, fold 0.7, merge 0.3, commit 2.6,
and gateway to viewer 1.1. Of the 2.41 cores, log nodes take 0.90, nodes 0.45, workers 0.44 and ingest
0.22. The cluster holds 3.4 GB, most of it the log nodes' recent entries.

Sources sort each batch by pixel, which is part of the gain in bytes, cores and fold. That work is in none
of these figures: the generator takes 1.2 cores against 0.9 at `baseline`, and it sorts before a pulse is
due. A real source would add an estimated 0.2 to 1 ms to the wait.

#### On a second machine

The tail under faults depends on the host's disk more than on the source. Here 9aaac02 alternated with
364a99f, whose data path is nearly that of the table above.

| measure | command | 9aaac02 | 364a99f |
| --- | --- | --- | --- |
| Wait under faults, p99 | `faults` | 30 (102) ms | 45 (45) ms |
| The same, max | | 172 (595) ms | 126 (253) ms |
| Longest gap in that run; target 400 ms | | 200 (**582**) ms | 173 (179) ms |
| Cores in that run, with 150 viewers | | 2.62 (2.76) | 2.75 (2.83) |
| Wait with no faults, p99 | `quiet --seconds 15 --warm-up 5` | 17.8 (19.2) ms | 18.6 (19.4) ms |
| The same with `snapshots = false` | | 16.4 (16.8) ms | |
| Acknowledgement with no faults, p99 | | 9.4 (9.7) ms | 9.8 (9.9) ms |
| The same with `snapshots = false` | | 8.6 (8.9) ms | |

Run by run, snapshots cost 6, **26** and 6% of the frames' p99, and 3, 18 and 12% of the acknowledgements'. The
target is 20%. In the worst run under faults, acknowledgements were slow too (p99 76 ms against 11), and the
cause is not known. [performance.md](../docs/performance.md#catching-up-after-an-outage) has the time to catch up after an outage.

#### The misses

- **Faults.** In the bad run the log stopped acknowledging for up to 1.6 s, from 70 s to 80 s. The likely
  cause is the virtual disk, which slows sharply once about 13 GB of distinct blocks are written, and
  which also accounts for most of `baseline`'s waits. The archive takes a run that far in about 75 s, or
  in 25 s at 120 M events/s, which is **longer than the `rate` runs lasted**.
  The [journal](log-footprint.md) has the measurements, and the designs that were tried. Test
  your own disk with a long `halvard bench quiet`.
- **No faults.** Two synced writes, of the events and of the frame, are over half of the wait. In the bad
  run every stage was slower, and the virtual CPUs had waited three times as long for their host.
- **Fold.** Finding the bins and counting them take about equal time. A Zen 5 core folds 725 M events/s.
  The [journal](fold-speed.md) has what was tried.

### Other deployments

`halvard bench quiet --seconds 15 --warm-up 5`, at 5963eae, with one change each to `examples/powder.toml`.

| change | wait p99, ms | acknowledgement p99, ms | cores |
| --- | --- | --- | --- |
| None | 20.0 (21.9) | 9.4 (9.8) | 2.77 |
| `archivers = 0` | 18.0 (21.3) | 9.0 (10.5) | 2.48 |
| The smallest that was tried: 2 workers, 2 nodes and no merger² | 27.2 (28.4) | 9.5 (9.9) | 1.47 (1.65) |

² With `cores --seconds 8`, and so one viewer.

### A whole facility

`halvard bench facility`, at 24ca370: 12 instruments at 4 M events/s each, with 2,400 workers, 150 viewers,
6 log nodes and 3 archivers. It takes 14 to 15 cores. Each cell is the range of the instruments' p99, in ms.

| run | 20 s without faults | 20 s with a fault a second: the struck one | the other eleven | their median ratio; target 1.2 |
| --- | --- | --- | --- | --- |
| 1 | 18 to 31 | 57 | 21 to 30 | 1.2 |
| 2 | 21 to 29 | 399 | 120 to 140 | **5.3** |
| 3 | 27 to 43 | 64 | 22 to 34 | 0.8 |

In the second run all twelve slowed together, so the cause is something shared, probably the disk. The
p99 of 200 windows is about the second worst, so runs this short cannot resolve 20%. Longer ones would
meet the disk's limit.
