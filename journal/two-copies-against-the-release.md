# Two copies against the release

[Two copies](two-copies.md), [the disks' budget](disk-budget.md), [fewer wake-ups](fewer-wake-ups.md) and [the remedies for one bad machine](one-bad-machine.md) were mostly timed on an overloaded machine.
Here ad1700ea, which has them all, is set against the release 0.4.0 (69582fe8) on virtual machines of 32 cores that ran nothing else. Every run was exact, and every one caught up.

**The new path sends 17 to 38% fewer bytes, and is quicker where ports are narrow. Where they are wide its tail is no shorter, and probably longer.** Nearly all targets are missed.

## Method, and what went wrong with it

There were two series, each on a fresh machine, of three rounds with new seeds. In a round, the release ran its loads and then the new program did, with the same seeds.

- **In series A the release did not start,** since its tests' harness wanted a Python package that was not installed. Series B ran it with A's seeds for three loads, but on another machine. Those rows are not alternated.
- **Series B ran out of time** in its last round, so some rows have two runs.
- **The machines' hosts were busy, and more so in the new program's turns.** The table has the cores that they held back, on average. So the second and third runs of B are biased against the new program. None is left out.
- **The disk was not in its steady state.** We wrote 15 GB first, but minutes later it took 512 MiB at 1.1 to 2.5 GB/s, and not at [520 MB/s](log-footprint.md).

| cores held back | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| A, new | 1.2 | 0.6 | 0.2 |
| B, release | 0.04 | 0.3 | 0.6 |
| B, new | 0.08 | 0.9 | 4.0 |

## Eight hosts with ports of a set speed

The reference instrument took 40 M events/s in packets for 25 s, with 13 viewers, TLS and the data in memory. The hosts were network namespaces, and one was paused for 2 s in every 5.
The script was the forerunner of `tools/facility_test rig`. Waits are in ms, to the complete frame. The start is the longest wait of the first 4 s, which the other figures leave out.
The hot bank has 80% of the events, and changes every 3 s. The slow host stands still for 30 ms in every 60.

| ports, Mbit/s | program | p50 | p99 | longest | start | bytes an event |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | release, B | 27, 27, 26 | 96, 96, 77 | 122, 125, 132 | 88, 305, 143 | 12.2, 12.3, 12.4 |
| | new, B | 25, 38, 56 | 92, 576, 213 | 98, 734, 266 | 80, 503, 92 | 9.8, 9.7, 9.6 |
| | new, A | 37, 29, 29 | 144, 117, 116 | 220, 126, 141 | 98, 36, 99 | 9.4, 9.6, 9.8 |
| 800 | release, B | 53, 65, 58 | 226, 390, 243 | 326, 528, 282 | 204, 270, 521 | 12.9, 13.1, 13.5 |
| | new, B | 41, 41, 52 | 141, 107, 568 | 174, 205, 617 | 71, 95, 190 | 9.8, 9.7, 9.7 |
| | new, A | 36, 45, 46 | 108, 137, 148 | 123, 191, 173 | 103, 115, 101 | 9.6, 9.8, 9.8 |
| 800, a hot bank | release, B | 600, 1,256, 490 | 1,307, 2,917, 1,748 | 1,456, 3,077, 1,762 | 397, 840, 250 | 16.0, 15.7, 14.9 |
| | new, A | 101, 211, 248 | 873, 2,074, 959 | 973, 2,139, 1,030 | 128, 147, 85 | 9.4, 9.6, 9.9 |
| 2,000, a slow host | release, B | 30, 29, 29 | 166, 106, 86 | 254, 133, 118 | 355, 200, 92 | 12.5, 12.4, 12.6 |
| | new, A | 44, 38, 31 | 175, 133, 125 | 255, 281, 303 | 145, 114, 118 | 10.1, 10.2, 10.0 |
| 600 | release, B | 4,098, 1,938, 5,841 | 5,639, 2,651, 8,554 | 5,743, 2,714, 8,638 | 3,625, 2,483, 2,639 | 12.9, 12.9, 13.5 |
| | new, A | 277, 132, 309 | 1,652, 1,253, 1,489 | 1,798, 1,321, 1,575 | 125, 97, 76 | 10.8, 10.8, 11.0 |

The seeds were 81011 to 81035 in A, and 82011 to 82032 for B's first two loads.

In series A with wide ports, most pauses cost one wait of 110 to 140 ms, where the release's longest wait of a whole run was about 125. That fits the extra hedge that two copies need when a keeper is paused, but we did not trace it.
Beside a slow host, the first pause cost 255, 281 and 303 ms, and most later ones about 120. With a hot bank, and at 600 Mbit/s, waits were mostly longer late in a run, so a longer run may be worse.

`tools/facility_test rig --seconds 19 --faults pause,cut,kill --port 800 --against OLD` ran twice, with the seeds 84001 and 84002.

| | release | new |
| --- | --- | --- |
| Frames' p50 | 80, 58 | 37, 37 |
| Their p99 | 378, 286 | 114, 183 |
| The longest | 471, 327 | 151, 277 |
| The start | 104, 162 | 70, 65 |
| Pictures' p99 | 463, 306 | 137, 199 |
| Windows over 250 ms to the picture | 26.1%, 3.2% | 0, 0.7% |
| Those whose longest stage was from source to ingest | 21.4%, 3.2% | 0, 0.7% |
| The log; the picture | 3.3%; 1.4%, in the first run | none |
| Bytes an event | 12.5, 12.8 | 9.2, 9.3 |
| Cores | 7.2, 6.8 | 6.6, 6.0 |

## One machine

These are rows of `tools/speed_rows.py` in series B, with the seeds 83001 to 83003. `whole` lasted 8 s, so its p99 is its worst window. `faults` lasted 20 s, and `facility-full` 6 s, in memory.

| row | figure | release | new | new, `archivers = 3` |
| --- | --- | --- | --- | --- |
| `whole` | cores | 2.55, 2.51, 2.48 | 2.29, 2.67, 2.84 | 2.36, 2.48 |
| | of those, log nodes | 1.02, 1.00, 0.97 | 0.86, 1.01, 1.05 | |
| | bytes written an event | 10.54, 10.60, 10.53 | 9.53, 9.43, 9.48 | 7.52, 7.44 |
| | p50 | 13, 13, 13 | 12, 19, 22 | 14, 14 |
| | p99 | 17, 16, 24 | 38, 44, 49 | 22, 17 |
| | pictures' p99 | 21, 19, 29 | 39, 47, 55 | 25, 21 |
| | a bare writer's longest | 5, 5, 7 | 6, 6, 9 | 4, 6 |
| `faults` | p50 | 16, 17, 15 | 16, 16 | |
| | p99 | 24, 26, 57 | 27, 37 | |
| | longest | 30, 37, 70 | 43, 45 | |
| | pictures' p99 | 40, 52, 82 | 42, 64 | |
| | a bare writer's longest | 5, 6, 15 | 7, 10 | |
| | cores | 3.04, 3.09, 2.96 | 2.81, 2.90 | |
| `facility-full` | p50, s | 10.1 | 7.1, 5.5 | |
| | p99, s | 10.7 | 7.9, 6.4 | |
| | pictures' p99, s | 13.7 | 10.9, 9.2 | |
| | cores | 21.2 | 19.1, 18.5 | |

**The worst window of `whole` is twice as late as the release's,** in all three runs, the quiet first one too. With three archivers it is not, in either run.
The cause is not known. The archives' [second writing of a third of the events](disk-budget.md#where-the-written-bytes-go), which three archivers avoid, is the first suspect.

## The targets

| measure | target | the new program | |
| --- | --- | --- | --- |
| Twelve instruments on 48 machines, with faults and a hot bank: pictures' p99 | 200 ms | | not measured |
| The same on 24, or four on 8 | 250 and 500 ms | | not measured |
| On 48 with no fault: the longest wait | 250 ms | | not measured |
| Pauses, wide ports: p99 | 75 ms | 92 to 576 | missed |
| Their start | 100 ms | 36 to 99 in five runs, and 503 | missed in one run of six |
| Their bytes an event | 8.0 | 9.4 to 9.8 | missed |
| Pauses at 800 Mbit/s: p99 | 120 ms | 107 to 148 in five runs, and 568 | missed in four runs of six |
| That with a hot bank | 150 ms | 873 to 2,074 | missed |
| Pauses and a slow host | 100 ms | 125 to 175 | missed |
| Pauses at 600 Mbit/s | 250 ms | 1,253 to 1,652 | missed |
| `faults` on a disk in its steady state: p99 | 50 ms | 27 and 37, on a disk that was still fast | not measured |
| `whole`: cores | 1.5 | 2.3 to 2.8 | missed |
| `whole`: bytes written an event | 7.2 | 9.5, or 7.5 with three archivers | missed |
| `facility` on that disk: p99, and bytes | 100 ms, and 9 | | not measured |
| `facility-full` | keeps up | 6 to 8 s behind | missed |
| Frames beside automatic files, and beside a reduction | 1.2 ×, and 400 M events/s | see [the disks' budget](disk-budget.md#figures) | not measured here |
| `flood` | 1.2 × | | not measured |
| Catching up on 48 simulated hosts after a narrow network | 1.5 × | | not measured here |
| Offered twice what it can take | 90%, with flat memory | | not measured |

What two copies gain by themselves was not timed here either.
