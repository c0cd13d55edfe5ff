# Figures of earlier commits

These tables stood in the manual until it kept only the newest figure of each kind, in
[performance.md](../docs/performance.md). They are unchanged here, with every run. Every run was exact.
[measuring.md](measuring.md#earlier-figures-for-one-machine) has still older ones.

## The reference instrument at d31e269

Commit d31e269 alternated with the release c06fc0c, at 40 M events/s with 150 viewers and seeds 171, 172 and 173:

```sh
halvard bench faults --seconds 50 --warm-up 0 --seed 171 -- --hot-pixel 0.1
halvard bench quiet --seconds 12 --seed 171
```

The machine was an otherwise idle virtual one with 32 vCPUs (AMD EPYC), on a shared host. All log nodes and
archivers wrote to one virtual disk. Each commit used its own `examples/powder.toml`. Only c06fc0c's has mergers, so
one seed draws different faults for the two. Each cell lists the three runs, and targets are judged by the median.

| measure | d31e269 | c06fc0c | target |
| --- | --- | --- | --- |
| **Ten faults, and a hot pixel** | | | |
| Wait p50, ms | 14.2, 15.3, 14.5 | 12.6, 13.5, 12.2 | |
| Wait p99, ms | 29, 32, 121 | 49, 23, 20 | 30, and within 20% of c06fc0c: both **missed** |
| Longest wait, ms | 52, 66, 254 | 91, 80, 70 | 75: met in two runs |
| Longest gap between frames, ms | 137, 151, 276 | 172, 166, 159 | 400: met |
| Partial frames | 0, 0, 0 | 1, 0, 0 | |
| Cores | 3.17, 3.34, 3.24 | 2.34, 2.53, 2.38 | 2.4, and within 20% of c06fc0c: both **missed** |
| **No faults** | | | |
| Wait p50, ms | 14.7, 14.1, 15.7 | 11.5, 13.1, 13.4 | |
| Wait p99, ms | 31, 21, 33 | 16, 26, 19 | 25: **missed** |
| Acknowledgement p99, ms | 20, 16, 22 | 8, 11, 9 | |
| Stop to final totals, ms | 56, 49, 54 | 33, 42, 52 | 1,000: met |
| Cores | 3.46, 3.37, 3.58 | 2.40, 2.76, 2.58 | |

With no faults, the stages' medians in ms are: source to ingest 6.6 (2.7 at c06fc0c), log 4.2, fold 0.7, merge 0.1,
commit 1.7, and gateway to viewer 1.0. Under faults, log nodes take 1.14 cores (0.71 at c06fc0c), nodes 0.58 (0.42),
workers 0.42, gateways 0.41, and archivers, which keep two copies, 0.36 (0.10). The cluster holds 3.6 to 3.9 GB.

### Limits of these figures

- **The tail is noisy.** A p99 of 500 windows is about the fifth worst, and of 120 the second worst. A run has only ten of
  the possible faults. In the worst run, every stage that waits for the disk was slow. The cause is not known.
- **The disk matters.** Such virtual disks slow sharply once about 13 GB of distinct blocks are written
  ([journal](log-footprint.md)). Test your own with a long `halvard bench quiet`.
- **Sources' work is left out.** The generator takes 1.2 cores, and sorts each batch before its pulse is due. A real
  source would add an estimated 0.2 to 1 ms to the wait.

[performance.md](../docs/performance.md#catching-up-after-an-outage) has the time to catch up after an outage.

## One machine, before d31e269

**Nothing below was measured at d31e269.** Expect more cores than these tables show. A figure with brackets is the median
of three runs on a machine like the one above, and the worst. The [journal](measuring.md#earlier-figures-for-one-machine)
has older figures for 120 M events/s, the fold, snapshots, smaller deployments and twelve instruments on one machine.

### Other traffic

`halvard bench faults --every 2 --seconds 14`, at 5963eae. Cores include serving 150 viewers.

| traffic | options | wait p99, ms | worst wait, ms | worst gap, ms | cores |
| --- | --- | --- | --- | --- | --- |
| 80% of events in one bank | `-- --hot-bank 0.8` | 48 (49) | 116 | 173 | 2.5 |
| A tenth of events in one pixel | `-- --hot-pixel 0.1` | 44 (47) | 65 | 153 | 2.6 |
| Half of events in the prompt pulse | `-- --prompt 0.5` | 48 (50) | 121 | 171 | 2.8 |
| 300 events a pulse | `--rate 18k` | 11 (39) | 56 | 148 | 1.3 |
| 5.2 M pixels | `--config awkward/megapixel` | 58 (60) | 76 | 157 | 4.0 |
| 17 unequal sources | `--config awkward/unequal` | 51 (52) | 109 | 173 | 3.1 |
| Flight times of several periods | `--config awkward/long_flight` | 46 (48) | 143 | 173 | 3.2 |

### Peers

Alternated with 24ca370, at 40 M events/s with no faults, for 10 s (Flink) and 6 s (NATS).
Flink has no log here, and NATS does not sync, so the fair rival is the two together.

| | p50, ms | p99, ms | cores | stops under one fault, as recorded on another machine |
| --- | --- | --- | --- | --- |
| Flink 2.1, parallelism 200, window to frame | 16 | 39 (53) | 6.9 (7.7) | 1.0 to 1.8 s |
| NATS JetStream 2.9, acknowledgement | 8 | 27 (32) | 5.1 (5.2) | 2.3 to 7.9 s |
| Halvard at 24ca370, both | 13 | 18 (28) | 2.4 (2.6) | |

### Other parts

Most of these come from single runs, and all but the first two from a **busy** machine with 32 cores. The
journal has each method.

| part | figure | journal |
| --- | --- | --- |
| Recount | 664 to 686 M events/s for a run of 800 M, after 0.4 s to list its files. 146 M/s for 100 sparse banks. | [archive](archive.md) |
| NeXus export | 203 M events/s. 27 M/s for 100 sparse banks. | [nexus](nexus.md) |
| Reducing again | 530 to 900 M events/s into d-spacing, on the 2 to 3 cores that were free. | [reducing-again](reducing-again.md) |
| Kafka bridge | 80 M events/s cost 0.8 to 1.1 cores, from mock brokers. | [kafka-bridge](kafka-bridge.md) |
| Python source | 67 to 85 M events/s acknowledged, measured before sources sorted their events. | [python-source](python-source.md) |
| Python viewer | Whole frames of the reference instrument at 10 Hz cost 0.06 cores. | [pictures](pictures.md) |
| TLS | At 40 M events/s, 3.1 cores and a p99 of 46 ms, against 2.0 and 38 ms on Unix sockets. | [transport](transport.md) |
| A run of 20 minutes | 8.2 GB through a log of 0.4 GB. From minute 10 to 20, a log node grew by 2.5 MB and an etcd member by 5. | [archive](archive.md) |

## On separate machines, at 6e8610e

Figures from [the facility test](../docs/internals/benchmarking.md#the-facility-test): twelve instruments at 40 M events/s each, on 48
virtual machines of 8 cores, with TLS and Halvard's own placement. Twelve more of 8 cores each ran a generator and 13 viewers.

**The facility keeps up and counts exactly. Most instruments meet the targets for waits, but the worst one in the worst run
does not.** Waits are in ms, from window close to the complete frame at a viewer, from a run's first window.

| the worst instrument's | target | three runs | |
| --- | --- | --- | --- |
| p99, while a machine is paused, cut off or loses power every 5 s | 150 | 157, 140, **572** | met in one run |
| Longest wait in those runs | 1,000 | 350, 541, **1,367** | met in two |
| p99, with pauses only | 1.5 × the probe's 127, 74, 74 | **1,703**, 803, 122 | **missed** |
| p99, with no faults | 110 | **1,029**, 109, 296 | met in one |
| Longest wait with no faults | 250 | **1,214**, 196, 762 | met in one |

Each event costs 11.1 to 11.4 bytes on the network, against a target of 11 and the probe's 9.8.

### The runs

All were at 6e8610e on the same machines, in the order below, each on a new cluster. Halvard's lasted 90 s, and the probe's 20 s.
A fault lasted 2 s. In every run each frame equalled the generator's ledger, and the workers' audits agreed.

| faults | median instrument's p50 | p99: best, median, second worst and worst instrument |
| --- | --- | --- |
| None | 59 | 105, 116, 136, 1,029¹ |
| 18 pauses | 69 | 115, 142, 222, 1,703¹ |
| The probe, 4 pauses | 22 | 70, 77, 114, 127 |
| 18 of all three kinds | 60 | 100, 129, 156, 157 |
| None | 54 | 83, 94, 107, 109 |
| 18 pauses | 55 | 101, 114, 139, 803 |
| The probe, 4 pauses | 20 | 31, 51, 70, 74 |
| 19 of all three kinds | 56 | 91, 109, 130, 140 |
| None | 53 | 78, 89, 105, 296 |
| 18 pauses | 51 | 87, 102, 114, 122 |
| The probe, 4 pauses | 18 | 26, 36, 66, 74 |
| 15 of all three kinds | 48 | 78, 93, 112, 572 |

¹ Nearly all of it before ingest. That generator's machine was losing 2 to 3 of its 8 cores to its hypervisor.

The hosts used about 160 of their 384 cores, of which Halvard had 79 to 99, over half in log nodes. The rest went mostly to the
network's tunnel. The probe's hosts used 102.

| stage, in the second run with all three faults | p50 | worst p99 | the probe's p50 | p99 |
| --- | --- | --- | --- | --- |
| Source to ingest | 24 | 85 | 12 | 41 |
| Log, until the last node has the window | 32 | 89 | | |
| Fold | 1 | 7 | | |
| Merge | 0 | 40 | | |
| Commit | 0 | 46 | | |
| Gateway to viewer | 0 | 34 | | |
| The whole | 56 | 140 | 20 | 74 |
| Then its picture | 29 | 296 | | |

The machines' clocks differ by some milliseconds, which moves time between neighbouring stages.

### Why it misses

- **One instrument in a run now and then stalls for about a second.** Two such stalls were its source's machine. The other three
  are not explained. In simulation, a failed ingest host costs 2 s if the standby's host is slow just then.
- **The usual wait is over twice the probe's.** A node fetches and folds a window's last pulse only after its record commits, and
  a window waits for the slowest of 40 nodes. The probe folds a piece as it lands.

[The journal](facility-test.md) has the designs that were tried.

### Other loads

Each is one run.

| load | result |
| --- | --- |
| 80% of each instrument's events in one bank and a tenth in one pixel, with 9 pauses in 45 s | p99 186 for the median instrument, and 918 for the worst |
| Two hosts with 50 ms of delay and 5% loss, for 25 s at 45dabcc | Worst p99 261 and p50 88, on slower machines where faults gave a p50 of 97 |
| Recounts of twelve runs of 1.8 G events at once, as whole commands | 4,310 M events/s, and equal in every bin |
| One of them alone; the target is 4,000 M events/s | **986 M events/s** |
| Four instruments on 8 hosts, which load each as twelve do 24, at 1b19221 | **It does not keep up** |

One instrument's highest rate, and the layout of 480 machines, have not been measured with pieces.

### Choices

Single runs of 9 to 15 s without faults, at several commits. Only figures in one row can be compared.

| choice | p50 with the first, which is built in | with the second |
| --- | --- | --- |
| 16 stripes, or 40 | 72 | 82 |
| No mergers, or 8 | 88 | 105 |
| The third copy at once, or only when one is late | 121, at 12.0 bytes an event | 111, at 10.6 |
| A relay, or every copy from the source | 121 | 111 |

### The machines

They are guests whose speeds differ by up to a factor of 2, and a few of which lose whole cores to their hypervisor at any time. Their
network is a tunnel that runs on their own cores, with a round trip of 2 to 3 ms, and 0.5 to 2 Gbit/s on one connection. On three other
sets of machines, earlier commits had a p50 of 59 to 97 ms. The first run on new machines is often the worst.

The disks in the runs above kept unsynced writes when a machine lost power, so only the next section tests syncing.

### Power loss and partitions

One run at 9aaac02 on 15 machines, at 4.5 M events/s, with disks that drop unsynced writes when they
lose power. The [independent check](../tests/independent/README.md) judged every bin of its 2.3 G events from the
sources' own record. The sources were not struck. At 364a99f the same check failed, as it should, once syncs were made to
do nothing.

| fault | times | longest wait, s | last correction after the fault's end, s |
| --- | --- | --- | --- |
| A machine of any role cut off, one way or both | 9 | 0.22 | |
| All of etcd, an etcd and a root machine, or half the cluster cut off | 4 | 0.56 | |
| A log machine without power; a log or etcd machine replaced; a worker machine gone for good | 4 | 0.11 | |
| Two log machines cut off, or without power | 3 | 5.3 | 1.3 |
| The whole cluster without power; the same run resumed | 3 | 6.3 | 2.2 |

At a7a8575 the check also passed on seven machines, with sources killed in mid-batch, power lost everywhere, and two hosts destroyed
in turn. Their copies were made again in 10 and 50 s.

## One machine at db11bb07 and d31e269

### Without faults

`tools/speed_rows.py` ran db11bb07 alternately with the release 14da856, with the seeds 3911 to 3913. Runs lasted 15 s on disk
and 10 s in memory. The release sent whole pulses. Each cell has the median of three runs, and then the worst.

| measure | 14da856 | db11bb07 |
| --- | --- | --- |
| Twelve instruments at 4 M events/s in packets, with 150 viewers: the worst one's p99, s | 11.1; 14.0 | 2.9; 3.8 |
| Their cores | 21.0; 21.0 | 16.3; 16.6 |
| Their bytes written for each event, in the worst run | 16.8 | 24.5 |
| One instrument at 40 M events/s in whole pulses: cores | 2.98; 3.00 | 2.31; 2.36 |
| Its p99, ms | 27; 42 | 16; 145 |
| Its bytes written for each event | 17.0 | 10.8 |
| The same in memory: cores | 3.02; 3.04 | 2.07; 2.11 |
| The same in packets of 1,000, 4,000 or 12,000 events: cores | | 2.17; 2.21 |

The twelve instruments write about as fast as that disk can, which is the likely cause of their wait.

In one sample of under 10 s, one instrument at 120 M events/s had a p99 of 55 ms.

### With faults

The reference instrument took 40 M events/s with 150 viewers, while a process was killed or paused every 5 s. These runs were at
d31e269, which did not yet [share events in memory](../docs/internals/machine.md), with the seeds 171 to 173.

```sh
halvard bench faults --seconds 50 --warm-up 0 --seed 171 -- --hot-pixel 0.1
```

| measure | target for the median | three runs |
| --- | --- | --- |
| Wait p50, ms | | 14.2, 15.3, 14.5 |
| Wait p99, ms | 30 | 29, **32**, **121** |
| Longest wait, ms | 75 | 52, 66, **254** |
| Longest gap between frames, ms | 400 | 137, 151, 276 |
| Partial frames | | 0, 0, 0 |
| Cores | 2.4 | **3.17, 3.34, 3.24** |

At bcd6daef one instrument's p99 was 53 to 60 ms in three runs, where db11bb07 had 16 and the release 28 to 35. Under faults it was 78 to 880, where d31e269 had 29 to 121
with whole pulses and other traffic. Neither rise is explained. The first suspects are the archivers' readers, which now take 250 ms of entries at once, and the frames' own files and syncs.

## One machine at bcd6daef and before

In the runs of bcd6daef the host held back up to 5 of the 32 cores, on average over a run, and most in the release's runs.

### Without faults

`tools/speed_rows.py facility whole faults` ran bcd6daef alternately with the release 14da856, with the seeds 4411 to 4413. Runs without faults lasted 15 s.
The release sent whole pulses. Each cell lists the three runs.

| measure | 14da856 | bcd6daef | target |
| --- | --- | --- | --- |
| Twelve instruments at 4 M events/s in packets, with 150 viewers: the worst one's p99, ms | 24,005, 18,099, 19,037 | **99, 11,052,** 38 | 50 |
| Their cores | 19.2, 19.5, 18.3 | **9.4, 12.9, 8.6** | 8 |
| Their bytes written for each event | 17.9, 18.1, 17.2 | 19.8, 22.3, 20.4 | |
| One instrument at 40 M events/s in whole pulses: cores | 3.2, 3.5, 3.4 | **2.5, 2.3, 2.6** | 1.2 |
| Its p99, ms | 28, 30, 35 | 59, 53, 60 | |
| Its bytes written for each event | 17.1 | **10.5, 10.8, 10.6** | 10.5 |

The twelve instruments write about as fast as that disk can. In one run with their data in memory, at ccabd6ea, their p99 was 29 ms.
At 40 M events/s each they [do not keep up](where-the-logs-bytes-go.md#the-twelve-on-a-quiet-machine), even in memory.

At db11bb07, packets of 1,000 to 12,000 events took 1.05 times the cores of whole pulses. In one sample of under 10 s there, one instrument at 120 M events/s had a p99 of 55 ms.

### With faults

In the same runs, the reference instrument took 40 M events/s of uneven traffic in packets for 45 s, with 150 viewers, while a process was killed or paused every 5 s.

| measure | three runs | target |
| --- | --- | --- |
| Wait p50, ms | 19, 26, 19 | |
| Wait p99, ms | **880, 78, 394** | 25 |
| Longest wait, ms | **1,104, 98, 495** | 75 |
| From a window's close to its picture, p99, ms | 896, 97, 409 | |
| Cores | 3.0, 3.3, 2.9 | |

### Catching up

At 4d1959b6, `tools/speed_rows.py backlog` made up 15 s at 40 M events/s in 2.6 s, which is **261 M events/s** against a target of 400.

### Automatic files

`tools/science_rows.py files loop` ran once at 4d1959b6, at 40 M events/s, with the log, the archive and [the runs' files](../docs/reference/run-files.md) on one disk.
The machine's host was busy, which lengthens every wait.

| scan | from a point's end to its file | between points | frames' p99 without files, and with them |
| --- | --- | --- | --- |
| Queued points of 80 M events | 3.3 s, and 4.0 at most | 0 | 86 and **218 ms** |
| A loop of `count`, with points of 10 M events | **2.05 s, and 12 at most** | **67 ms** | 81 and 74 ms |

### Reduction

These are single runs at 40 M events/s, of `tools/science_rows.py examples` at 4d1959b6 and of `reduce` at ccabd6ea.

| measure | figure | target |
| --- | --- | --- |
| The p99 of the diffractometer, SANS, reflectometer and spectrometer, over the reference instrument's 53 ms | 0.73, 1.11, 0.94, 0.82 | 1.2 |
| Reducing a run again into a pattern, groups, pixels and a map, M events/s | **767, 862, 874, 665** | 1,000 |
| A pattern beside live events, and a backfill, M events/s | **590, 511** | 1,000 |
| Live frames' p99 alone, and while a run is reduced without a break | 43 and **272 ms** | 1.2 × |

### Other systems

These ran alternately with Halvard at 24ca370 on one machine, at 40 M events/s with no faults, for 10 s (Flink) and 6 s (NATS). Each cell has the median of three
runs, with the worst in brackets. Flink has no log here, and NATS does not sync, so the fair rival is the two together.

| | p50, ms | p99, ms | cores | stop under one fault, on another machine |
| --- | --- | --- | --- | --- |
| Flink 2.1 with a parallelism of 200, from window to frame | 16 | 39 (53) | 6.9 (7.7) | 1.0 to 1.8 s |
| NATS JetStream 2.9, to the acknowledgement | 8 | 27 (32) | 5.1 (5.2) | 2.3 to 7.9 s |
| Halvard at 24ca370, doing both | 13 | 18 (28) | 2.4 (2.6) | |

## One machine at f0e59404

The figures of f0e59404 and 19ea79ca come from a generator that was [slow to send a backlog](bugs/one-heap-slows-the-generator.md), which f1b010f6 mends.
That may have worsened the rows marked †, which have not been measured since.

### Calm runs

`tools/speed_rows.py` ran f0e59404 alternately with the release 14da856, with the seeds 5511 to 5513. Runs without faults lasted 15 s.
The release sent whole pulses. Each cell lists the three runs.

| measure | row | 14da856 | f0e59404 | target |
| --- | --- | --- | --- | --- |
| Twelve instruments at 4 M events/s in packets, with 150 viewers: the worst one's p99, ms | `facility` | 15,989, 11,843, 9,967 | 32, **236,** 37 | 50 |
| Their cores | | 18.4, 21.2, 21.0 | **9.2, 10.4, 9.8** | 8 |
| Their bytes written for each event | | 18.3, 16.6, 17.0 | 20.4, 19.9, 19.5 | |
| One instrument at 40 M events/s in whole pulses: cores | `whole` | 3.1, 3.0, 3.1 | **2.7, 2.5, 2.7** | 1.2 |
| Its p99, ms | | 26, 25, 27 | 17, 25, 27 | |
| Its bytes written for each event | | 17.1, 17.1, 17.0 | **10.57,** 10.50, **10.54** | 10.5 |
| The same in memory: cores with packets of 1,000 events, over those with whole pulses | `packets-1000`, `whole-in-memory` | | 1.05, 1.07, 1.02 | 1.25 |
| That ratio for the p99 | | | 1.19, 1.16, 1.09 | 1.25 |
| One instrument at 120 M events/s: p99, ms † | `rate` | | **850, 1,394,** 91 | 100 |
| 12 M pixels at 100 M events/s, in memory: from a window's close to its picture, p99, ms † | `large` | | 93, 94, 93 | 100 |

The twelve instruments, and the one at 120 M events/s, write about as fast as that disk can. In their slow runs, a bare writer beside them had a p99 of 31 to 79 ms, against 6 to 13 in the others.

| one run each, at 19ea79ca | row | figure | target |
| --- | --- | --- | --- |
| Eleven instruments' worst p99, while the twelfth takes 120 M events/s on the same disk † | `flood` | **234 ms, or 8.7 times that without it** | 1.2 × |
| Twelve instruments at 40 M events/s each, in memory, which do not keep up: p99 and cores † | `facility-full` | **20 s, and 22** | 100 ms, and 16 |

### Runs with faults

In the row `faults` of the same alternating runs, the reference instrument took 40 M events/s of uneven traffic in packets for 45 s, with 150 viewers, while a process was killed or paused every 5 s.

| measure | 14da856 | f0e59404 | target |
| --- | --- | --- | --- |
| Wait p50, ms | 31, 16, 16 | 16, 17, 17 | |
| Wait p99, ms | 229, 826, 115 | 24, **52, 53** | 25 |
| Longest wait, ms | 266, 974, 233 | 64, **103, 136** | 75 |
| A bare writer's longest wait for the same disk, ms | 125, 126, 114 | 6, 29, 59 | |
| From a window's close to its picture, p99, ms | | 43, 67, 71 | |
| Cores | 3.4, 3.2, 3.2 | 3.0, 3.0, 3.0 | |

### The commits of the other figures of release 0.4.0

Four instruments on separate machines ran at 10176984 against 14da856, twelve at f0e59404, their recounts at 6e8610e, and power losses at d0987bbf. `backlog` and `silence` ran at 19ea79ca, and `backlog` in packets at f0e59404.
At 14da856, `backlog` took 3.1, 3.0 and 3.6 s, at 235, 236 and 200 M events/s. The hour unattended ran at 41f3fb4b, `files` at d7c66ee0 and `loop` at 2be1df57.
`reduce` ran at 19ea79ca on a disk and at 10176984 in memory, and `examples` at e7892614. The other systems ran against 19ea79ca and the baseline 667a9c75.

## One machine at db8c5d2a and before

These stood in the manual until [the last check of 0.5.0](last-check-speed.md). Their disks had not slowed down.

Each cell lists its runs. The journal sets them beside those of release 0.4.0, which sends and writes more bytes, and is slower on narrow ports. It has [`whole` and the ports](write-path-against-the-release.md), and [the rest](two-copies-against-the-release.md), which are of a somewhat earlier build.

### Without faults

These are rows of `tools/speed_rows.py`, with a new seed for each run. `whole` lasted 8 s, so its p99 is its worst window, and `facility-full` lasted 6 s.

| measure | row | figure | target |
| --- | --- | --- | --- |
| One instrument at 40 M events/s in whole pulses: cores | `whole` | **2.3, 2.2, 2.6** | 1.5 |
| Its p99, ms | | 21, 14, 38 | |
| Its bytes written for each event | | **7.4, 7.3, 7.4** | 7.2 |
| Twelve instruments at 40 M events/s each, in memory, which do not keep up: p99, s | `facility-full` | **7.9, 6.4** | 0.1 |
| Their cores | | **19, 18** | 16 |

The next figures are still those of release 0.4.0, from runs of 15 s. A generator that was [slow to send a backlog](bugs/one-heap-slows-the-generator.md) may have worsened the rows marked †.

| measure | row | figure | target |
| --- | --- | --- | --- |
| Twelve instruments at 4 M events/s in packets, with 150 viewers: the worst one's p99, ms | `facility` | 32, **236,** 37 | 50 |
| Their cores | | **9.2, 10.4, 9.8** | 8 |
| Their bytes written for each event | | **20.4, 19.9, 19.5** | 9 |
| One instrument at 40 M events/s in memory: cores with packets of 1,000 events, over those with whole pulses | `packets-1000`, `whole-in-memory` | 1.05, 1.07, 1.02 | 1.25 |
| That ratio for the p99 | | 1.19, 1.16, 1.09 | 1.25 |
| One instrument at 120 M events/s: p99, ms † | `rate` | **850, 1,394,** 91 | 100 |
| 12 M pixels at 100 M events/s, in memory: from a window's close to its picture, p99, ms † | `large` | 93, 94, 93 | 100 |
| Eleven instruments' worst p99, while the twelfth takes 120 M events/s on the same disk † | `flood` | **234 ms, or 8.7 times that without it** | 1.2 × |

The twelve instruments, and the one at 120 M events/s, write about as fast as that disk can. In their slow runs, a bare writer beside them had a p99 of 31 to 79 ms, against 6 to 13 in the others.

### With faults

In the row `faults`, the reference instrument took 40 M events/s of uneven traffic in packets for 20 s, with 150 viewers, while a process was killed or paused every 5 s.

| measure | figure |
| --- | --- |
| Wait p50, ms | 16, 16 |
| Wait p99, ms | 27, 37 |
| Longest wait, ms | 43, 45 |
| A bare writer's longest wait for the same disk, ms | 7, 10 |
| From a window's close to its picture, p99, ms | 42, 64 |
| Cores | 2.8, 2.9 |

The target is a p99 of 50 ms on a disk that has slowed down, which this one had not. Runs of the full 45 s have been made only with release 0.4.0, whose p99 was 24, **52 and 53 ms**.

### With narrow ports

Here eight hosts were network namespaces with ports of a set speed, as in [the rig](../docs/internals/benchmarking.md#the-rig), with TLS and the data in memory.
The reference instrument took 40 M events/s in packets for 19 s, with 13 viewers, while one host was paused for 2 s in every 5. The first 4 s are left out.

| each host's port | p99, ms | target | bytes on the network for each event |
| --- | --- | --- | --- |
| 2,000 Mbit/s | 65, 74, 66 | 75 ms, and 8 bytes | **9.3 to 9.5** |
| The same, while another host stands still for 30 ms in every 60 | 61, **101,** 90 | 100 ms | 10.0 to 10.4 |
| 800 Mbit/s | 86, 84, 73 | 120 ms | 9.3 |
| The same, with 80% of the events in one bank, which changes every 3 s | **275, 175, 247** | 150 ms | 9.2 to 9.3 |
| 600 Mbit/s | **1,454,** 87, **2,098** | 250 ms | 9.1 to 10.7 |

`tools/facility_test rig --seconds 19 --faults pause,cut,kill --port 800` also cuts hosts off and kills them. In two runs, the p99 to the picture was 137 and 199 ms.
One window took over 250 ms, and lost most of that before ingest.

### How far to trust these figures

- **The longest waits are noisy.** The p99 of 150 windows is about the second worst of them, and a run meets only three or four of the possible faults.
- **The host is shared.** It held back most during the last run of each row.
- **The disk matters.** Such virtual disks [slow down sharply](log-footprint.md) once about 13 GB have been written. Test your own with a long `halvard bench quiet`.
- **The sources' work is left out.** The generator takes about 0.9 cores, and sorts each batch before its pulse is due. A real source would add an estimated 0.2 to 1 ms to the wait.

### Other systems

These ran alternately on one machine, at 40 M events/s with no faults, for 10 s (Flink), 6 s (NATS) and 12 s (`halvard bench cores --seconds 12`). Each cell has the median of three
runs, with the worst in brackets. Flink has no log here, and NATS does not sync, so the fair rival is the two together. The host held back 0.9 cores in the first round.

| | p50, ms | p99, ms | cores | stop under one fault, on another machine |
| --- | --- | --- | --- | --- |
| Flink 2.1 with a parallelism of 200, from window to frame | 15 | 27 (27) | 6.2 (6.2) | 1.0 to 1.8 s |
| NATS JetStream 2.9, to the acknowledgement | 7 | 19 (21) | 4.1 (4.2) | 2.3 to 7.9 s |
| Halvard's [baseline](baseline.md), doing both, in whole pulses | 20 | 44 (128) | 3.9 (4.5) | |
| Halvard, doing both, in packets | 13 | 16 (18) | 2.4 (2.6) | |
