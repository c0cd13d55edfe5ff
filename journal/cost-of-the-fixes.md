# What the fixes since f716f8f8 cost on the main job

Many fixes added a field to records, frames or ingest's state, and each bug's file states its own cost. This measures them all together, with the other changes since that release.

`halvard bench quiet --seconds 12 --seed 272` ran three times for each commit, alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores. Both were unity builds.
That is 40 M events/s and 150 viewers, with no faults. Every run passed the benchmark's check of its counts.

| measure | f716f8f8 | d4a00288 |
| --- | --- | --- |
| From a window's close to its complete frame, median, ms | 18.6, 20.0, 15.1 | 17.1, 17.0, 15.4 |
| The same at p99 | 31.9, 32.1, 23.5 | 25.2, 24.7, 21.7 |
| The longest | 34.1, 36.5, 35.2 | 29.0, 29.0, 26.5 |
| To the picture, p99, ms | 51.9, 53.9, 41.9 | 41.2, 41.1, 36.7 |
| CPU time of the whole run, s | 101.4, 107.8, 96.8 | 101.2, 102.2, 97.9 |

No cost shows. Nor do we claim a gain: the runs are short, and the machine's host held the release's second run up for 13 CPU seconds.

An earlier series at 00e24436, with the seed 171, gave the same verdict on CPU time: all six runs took 84 to 94 s.

So did a later one at fa6e8f3b, with the seed 373. It took 99.9, 98.4 and 96.5 CPU seconds, and the release 114.2, 101.4 and 100.3. Pictures took 40.4, 40.4 and 39.7 ms at p99, against 79.2, 53.5 and 51.8. The host held the release's first run up for 11 CPU seconds.

This job has no band, gates, late events or faults, so it says nothing of what the fixes to those cost.
