# The write path against the release, on an idle machine

This repeats [an earlier comparison](two-copies-against-the-release.md), now that [a pause costs less](what-a-pause-costs.md), [a bank has three stripes](hot-bank-on-narrow-ports.md), and one machine writes each piece twice.
The release 0.4.0 (69582fe8) and db8c5d2a ran in turn, three times, on one virtual machine of 32 cores that ran nothing else. Every run was exact.

**The new program is quicker in every pair on wide ports, at 800 and 600 Mbit/s and with a hot bank. It is no quicker beside a slow host, and `whole` had a later p99 in two pairs of three.**

The rig's loads are `tools/facility_test rig --seconds 19 --faults pause`. The new program's judge read both programs' records, since the release's gives no share of late windows.
Each row's seeds are the one given, and that plus 10 and 20. In the three rounds, the machine's cores waited for their host for 2, 3 and 21 s under the release, and 3, 4 and 26 s under the new program.

| ports, Mbit/s; seed | program | p50, ms | p99 | longest | pictures' p99 | over 250 ms, % | bytes an event | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000; 815110 | release | 26, 28, 26 | 92, 86, 77 | 162, 94, 98 | 100, 106, 88 | 0, 0.3, 0 | 11.9, 11.8, 11.9 | 5.5, 5.8, 5.7 |
| | new | 24, 25, 27 | 65, 74, 66 | 131, 79, 145 | 74, 136, 87 | 0, 0, 0 | 9.3, 9.5, 9.4 | 5.5, 5.7, 6.7 |
| 800; 815210 | release | 70, 73, 54 | 161, 227, 141 | 162, 237, 150 | 227, 304, 193 | 0, 6.1, 0 | 12.9, 12.5, 12.2 | 6.1, 6.8, 5.9 |
| | new | 33, 31, 32 | 86, 84, 73 | 151, 86, 122 | 154, 108, 135 | 0, 0, 0 | 9.3, 9.3, 9.3 | 6.3, 6.2, 6.7 |
| 800, a hot bank; 815310 | release | 93, 186, 72 | 977, 1,731, 303 | 1,076, 1,760, 326 | 1,052, 1,743, 337 | 37, 45, 12 | 12.8, 12.5, 11.6 | 6.8, 7.1, 7.1 |
| | new | 48, 53, 59 | 275, 175, 247 | 328, 231, 258 | 300, 249, 298 | 9.2, 0.9, 3.9 | 9.3, 9.2, 9.3 | 6.4, 6.2, 7.3 |
| 600; 815410 | release | 1,803, 1,907, 3,469 | 2,636, 3,208, 5,377 | 2,682, 3,216, 5,412 | 4,527, 3,768, 7,221 | 100, 100, 100 | 12.2, 12.2, 12.0 | 6.6, 7.0, 7.5 |
| | new | 114, 45, 429 | 1,454, 87, 2,098 | 1,549, 101, 2,162 | 1,500, 163, 4,661 | 39, 0, 67 | 10.6, 9.1, 10.7 | 7.1, 6.3, 8.1 |
| 2,000, a slow host; 815510 | release | 27, 28, 28 | 74, 93, 128 | 111, 121, 134 | 88, 102, 143 | 0, 0, 0 | 12.0, 12.2, 12.1 | 5.8, 6.1, 6.2 |
| | new | 27, 28, 28 | 61, 101, 90 | 95, 146, 124 | 73, 112, 114 | 0, 0, 0 | 10.0, 10.4, 10.1 | 6.1, 6.8, 7.5 |

| `whole`; 815610 | p50, ms | p99 | longest | pictures' p99 | bytes written an event | cores |
| --- | --- | --- | --- | --- | --- | --- |
| release | 13, 12, 13 | 16, 16, 23 | 17, 17, 37 | 20, 20, 26 | 10.45, 10.57, 10.58 | 2.36, 2.46, 2.53 |
| new | 13, 12, 15 | 21, 14, 38 | 28, 15, 46 | 25, 18, 40 | 7.44, 7.33, 7.42 | 2.28, 2.15, 2.63 |

In the two pairs where `whole` was later, a bare writer's p99 beside it was later too: 5.0 against 4.3 ms, and 6.2 against 3.7. So those runs could not say whether the program or the disk is the cause.

Six more pairs of 6 s, of the release and a18e61e6, **show no difference.** A p99 of so few windows is the worst of them, and the median is 21 ms for the release and 23 for the new program.

| `whole`; 632011 to 632032 | p99, ms | bytes written an event | cores |
| --- | --- | --- | --- |
| release | 26, 52, 23, 20, 16, 16 | 10.6 to 10.7 | 2.57, 2.60, 2.39, 2.52, 2.46, 2.52 |
| new | 34, 15, 20, 18, 26, 33 | 7.4 to 7.5 | 2.28, 2.28, 2.44, 2.41, 2.31, 2.33 |

In nine of those twelve runs, of both programs, the worst window came 4.5 to 5.2 s after the generator was started. It lost its time before ingest, while the bare writer was quick.
That is about when all stripes fill their first files, and a stripe's writer makes its next file only then, with a piece waiting. This is a suspicion: making that file ahead has not been tried.

## The targets

| measure | target | the new program | |
| --- | --- | --- | --- |
| Pauses on wide ports: p99 | 75 ms | 65 to 74 | met |
| Their bytes an event | 8.0 | 9.3 to 9.5 | missed |
| At 800 Mbit/s | 120 ms | 73 to 86 | met |
| That with a hot bank | 150 ms | 175 to 275 | missed |
| A slow host | 100 ms | 61, 101, 90 | missed in one run |
| At 600 Mbit/s | 250 ms | 1,454, 87, 2,098 | missed in two runs |
| `whole`: cores; bytes written | 1.5; 7.2 | 2.2 to 2.6; 7.3 to 7.4 | missed |

The p99 of about 150 windows is their second worst, and a run meets only three pauses. These runs' waits were also shorter than the earlier comparison's for the release, whose runs were longer. So compare within a pair only.
At 600 Mbit/s the path has two states: it is either on time, or [overloaded by its own remedies](bugs/overload-feeds-itself.md).
Of the changes, only the third stripe was timed by itself on an idle machine. The start of a run, cuts, kills and several instruments were not measured.
