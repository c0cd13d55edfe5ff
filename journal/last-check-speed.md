# The last check of 0.5.0: speed

The commit e4e4cf48, which has the release's data path, ran in turn with the release 0.4.0 (69582fe8), three times, on virtual machines of 32 cores that ran nothing else.
Both were unity builds. A pair shares its seed. **Every run was exact,** and none is left out. Waits are in ms.

**The new program writes 30% fewer bytes for whole pulses, and has the shorter p99 in 11 of the rig's 12 pairs. On a disk that has slowed down, neither program keeps the promised 250 ms.**

## Where the new program was worse

- One run of `faults` had a p99 of 2,774 ms, the worst of either program. It lost its time before ingest, about 30 s in, while the bare writer waited up to 374 ms and the host held back 0.4 cores.
  The release's run with that seed had 280 ms, on a disk that had become quick again. So this may be the disk or the program. It was not traced.
- `facility` was later in two pairs of three, and wrote more bytes in the same two. In the first two pairs the host held back about a core, but only under the new program.
- With a hot bank, one pair of three had 592 ms against 544, and 26% of late windows against 12%.
- `whole` had 22 ms against 16 in its first pair.

## One disk that has slowed down

Just before each row of `tools/speed_rows.py`, `dd` wrote 17 GB of random bytes with direct I/O. That is a change from [an earlier try](two-copies-against-the-release.md), whose disk had recovered before the runs.
It began at 770 to 1,390 MB/s, and in 17 of 18 fills some later 2 GiB went at under 790, mostly at 310 to 540. But it often sped up again, so **this disk has no one steady state,** and the table gives the speed of the last 2 GiB.
The bare writer's p99 under `faults` was 12 to 76 ms, where its longest wait on a fresh disk had been 5 to 15. The seeds were 916107, 916114 and 916121.

| row | figure | release | new |
| --- | --- | --- | --- |
| `faults`, 45 s | p50 | 19, 19, 64 | 17, 17, 24 |
| | p99 | 243, 280, 979 | 96, 2,774, 303 |
| | longest | 322, 363, 1,213 | 133, 2,907, 390 |
| | pictures' p99 | 255, 291, 998 | 108, 2,839, 316 |
| | cores | 3.05, 3.11, 3.38 | 2.72, 2.94, 3.08 |
| | the bare writer's p99; longest | 33, 25, 76; 66, 207, 142 | 12, 47, 20; 50, 374, 83 |
| | the disk before it, MB/s | 486, 1,468, 715 | 1,386, 435, 449 |
| | core-seconds held back | 1, 1, 11 | 0, 24, 14 |
| `whole`, 15 s | p50 | 13, 15, 22 | 13, 15, 16 |
| | p99 | 16, 24, 199 | 22, 22, 146 |
| | longest | 17, 39, 211 | 25, 29, 154 |
| | pictures' p99 | 19, 27, 212 | 24, 25, 150 |
| | cores | 2.60, 2.80, 3.63 | 2.43, 2.29, 2.57 |
| | bytes written an event | 10.50, 10.53, 10.50 | 7.32, 7.29, 7.33 |
| | the bare writer's p99 | 3.6, 4.9, 22 | 4.7, 4.5, 16 |
| | the disk before it, MB/s | 526, 1,238, 627 | 1,376, 1,416, 944 |
| | core-seconds held back | 0, 1, 54 | 0, 0, 7 |
| `facility`, 15 s | p50, s | 10.3, 14.4, 19.2 | 12.5, 9.9, 22.4 |
| | p99, s | 14.4, 19.9, 24.3 | 16.8, 14.7, 26.2 |
| | pictures' p99, s | 17.3, 28.0, 26.8 | 19.8, 16.9, 31.8 |
| | cores | 10.5, 10.8, 13.1 | 11.5, 10.6, 14.2 |
| | bytes written an event | 21.9, 26.0, 23.7 | 25.1, 24.6, 29.0 |
| | the bare writer's p99 | 151, 209, 269 | 144, 149, 177 |
| | the disk before it, MB/s | 1,364, 1,126, 367 | 1,272, 989, 375 |
| | core-seconds held back | 2, 1, 415 | 87, 60, 302 |

`facility` asks for about 900 MB/s. Once it is behind, both programs write more than the 19 or 20 bytes an event that they do on a quick disk. We did not look into why.

## The rig

These are `tools/facility_test rig --seconds 19 --faults pause --against OLD`, on another machine, whose host held back at most 2 core-seconds in any pair. The new program's judge read both programs' records.
Each row's seeds are the one given, and that plus 11 and 22. The hot bank has 80% of the events, and changes every 3 s.

| ports, Mbit/s; seed | program | p50 | p99 | longest | pictures' p99 | start | over 250 ms, % | bytes an event | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000; 917111 | release | 26, 27, 27 | 78, 71, 81 | 88, 167, 111 | 86, 80, 93 | 61, 55, 53 | 0, 0, 0 | 11.9, 11.9, 12.1 | 5.7, 5.6, 6.2 |
| | new | 25, 26, 26 | 70, 70, 64 | 75, 169, 77 | 77, 87, 86 | 64, 78, 53 | 0, 0, 0 | 9.3, 9.3, 9.4 | 5.7, 5.8, 6.1 |
| 800; 917211 | release | 56, 49, 50 | 714, 110, 139 | 801, 116, 163 | 733, 182, 211 | 127, 138, 209 | 20, 0, 0 | 12.6, 12.0, 12.7 | 6.0, 6.1, 6.5 |
| | new | 33, 41, 37 | 103, 97, 109 | 184, 98, 161 | 183, 177, 169 | 43, 43, 78 | 0, 0, 0 | 9.6, 9.5, 9.4 | 5.7, 5.9, 6.3 |
| 800, a hot bank; 917311 | release | 65, 51, 57 | 412, 147, 544 | 429, 176, 631 | 569, 180, 594 | 164, 188, 152 | 11, 0, 12 | 11.8, 11.4, 11.5 | 6.6, 6.4, 7.1 |
| | new | 66, 45, 97 | 240, 95, 592 | 253, 135, 635 | 267, 139, 641 | 242, 99, 146 | 3.3, 0, 26 | 10.4, 8.3, 10.3 | 6.4, 5.4, 7.0 |
| 600; 917411 | release | 2,657, 1,333, 2,705 | 3,696, 3,055, 3,492 | 3,782, 3,062, 3,578 | 3,939, 3,144, 3,683 | 1,171, 2,001, 1,663 | 100, 100, 100 | 12.4, 12.4, 12.5 | 7.1, 7.1, 6.6 |
| | new | 55, 80, 431 | 151, 1,120, 2,281 | 190, 1,210, 2,293 | 206, 1,359, 2,521 | 156, 100, 136 | 0.1, 34, 56 | 9.4, 10.2, 10.8 | 6.5, 7.1, 7.3 |

At 800 Mbit/s, [db8c5d2a](write-path-against-the-release.md) had 73 to 86 ms with other seeds on another machine. The two were not run in turn.

## The baseline and the peers

These ran on the rig's machine, in the table's order, at 40 M events/s. Halvard's load was `halvard bench cores --seconds 12 -- --hot-bank 0.5 --hot-pixel 0.1`, with the seeds 918001 to 918003.
Flink ran for 10 s after 10 s of warm-up, and NATS for 6 s with `GOMAXPROCS=4`. Flink replays one fixed pool of uneven events. It failed over once in each of its last two runs, with no late frame.

| | p50 | p99 | longest | cores |
| --- | --- | --- | --- | --- |
| Flink 2.1, at a parallelism of 200 | 14, 14, 14 | 24, 23, 23 | 25, 30, 25 | 6.0, 6.2, 6.1 |
| NATS JetStream 2.9 | 7, 7, 7 | 24, 22, 26 | 39, 34, 45 | 4.3, 4.6, 4.2 |
| The [baseline](baseline.md), 667a9c75, in whole pulses | 6,013, 26, 23 | 7,891, 4,241, 1,545 | 7,926, 4,341, 1,645 | 2.9, 3.6, 4.0 |
| e4e4cf48, in packets | 14, 13, 15 | 19, 18, 20 | 19, 19, 32 | 2.3, 2.2, 2.4 |

**Do not take the baseline's seconds for the gain.** It always ran straight after NATS, which had written 6.7 GB or more, and no bare writer watched the disk. An [earlier series](earlier-figures.md#one-machine-at-db8c5d2a-and-before) gave it 44 ms, and 128 at worst.
The order should have been rotated.

## The targets

| measure | target | the new program | |
| --- | --- | --- | --- |
| `faults` on a slowed disk: p99 | 50 | 96, 2,774, 303 | missed |
| `whole`: cores; bytes written | 1.5; 7.2 | 2.3 to 2.6; 7.3 | missed |
| `facility` on that disk: p99; bytes | 100; 9 | 15 to 26 s; 25 to 29 | missed |
| Pauses on wide ports: p99; start | 75; 100 | 64 to 70; 53 to 78 | met |
| Their bytes an event | 8.0 | 9.3 to 9.4 | missed |
| At 800 Mbit/s | 120 | 97 to 109 | met |
| That with a hot bank | 150 | 240, 95, 592 | missed in two runs |
| At 600 Mbit/s | 250 | 151, 1,120, 2,281 | missed in two runs |

A slow host, `flood`, `backlog`, `silence` and `facility-full` were not measured at this commit.
