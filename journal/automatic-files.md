# A file for every run

A scan of 200 points needed 200 exports by hand. The files should come by themselves, survive the loss of their writer, and never replace another run's.

## Who writes them

| option | verdict |
| --- | --- |
| The leading root | It knows first that a run is over. But HDF5 can crash and a mount can hang, and neither may stop frames. Not built. |
| The archivers | A run's events are spread over all of them, and every host would need the mount. Not built. |
| A role with places of its own | Every table of hosts by role would have needed a new row. Not built. |
| An exporter with each root, and a child process for each file | Chosen. Roots are already in different racks, and move when a host is lost. |

Which exporter works is decided by asking the other for its report, with no lease. A lease could not fence a write to a file anyway. So two
may write one file at once, and the last step is made safe instead: a rename that replaces nothing, or one under a lock after a look at the old file's label.

## What is left to do

The first design kept a cursor, or a set of unfiled runs, in the catalogue. A cursor sticks at one run that always fails, and late events
reopen old runs. An exporter now reads every record once when it comes on duty, and then follows the stream. Retention needs the same sweep.
It has not been timed on a large catalogue.

An exporter may die between naming a file and noting it. The next one must then know the file for good, or leave a second copy. HDF5 stamps
each dataset with its time of writing. With that off, the same run gives the same bytes, and a checksum settles it.

Writing a file of hundreds of gigabytes again for seven late events would be absurd, so those past 100 M events get supplements. That limit is a guess.

## Measurements

A forerunner of `tools/science_rows.py files loop`, on an otherwise idle machine of 32 cores with one disk for everything. The cases took turns, three times each.

| case | end to file, median (most), s | between points, median, ms | frames' wait, median, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Queued, 80 M events each, no exports | | 0, 0, 0 | 14, 14, 14 | 26, 25, 22 |
| Queued, with exports | 1.77, 1.82, 1.81 (1.92) | 0, 0, 0 | 19, 20, 25 | 213, 207, 220 |
| A loop of `count`, 10 M events each | 1.49, 1.18, 1.54 (1.97) | 133, 67, 167 | 79, 56, 76 | 266, 262, 301 |
| The same, from the archives alone and at the lowest priority | 2.01, 1.99, 2.02 (4.09) | 83, 83, 117 | 59, 48, 60 | 259, 302, 190 |

The targets were a file within 2 s, exports that keep up, under 50 ms between points, and a p99 within 20%. The first two are met. The third is met by the
queue, and by the loop on `examples/small.toml` at 100,000 events/s with its data in memory: a median of 17 ms and at most 117, in one run on a busy machine.
It is missed by the loop at full rate with exports, which waits for the late frames. The last is missed by far.

A job for 80 M events takes 2.8 CPU-seconds, and writes at 65 M events/s. One for 10 M takes 0.9, of which 0.3 to 0.5 go on finding the run: the archive is up to a second behind, and
each look lists the log nodes' files again.

The guess was that this listing, and the recount's threads, would be what hurts frames. The last row removes the first and puts the whole job under `SCHED_IDLE` with the lowest
priority for the disk. The tail stayed, and files came 0.5 s later, so both were dropped. They were not tried apart.

Python used to ask every 50 ms whether a run had finished, which alone was the whole budget between points. A gateway now answers when it has. That was not timed by itself.

## What made frames late

With the data and the files in memory, the loop's p99 was 46 ms against 41 without files. On the disk it was 733 against 58. So it is the disk.

The guess was the export's syncs of 64 MB. A probe that syncs 1 MiB every 4 ms, as a log does, ran beside a file of 512 MiB, three times each.

| the file | MB/s | the probe's p90, ms | its worst, ms |
| --- | --- | --- | --- |
| None | | 1.6 to 2.3 | 4 |
| Synced every 64 MiB, as it was | 1,390 to 1,490 | 20 to 26 | 32 |
| Synced every 8 MiB | 980 to 1,640 | 2.3 to 6.7 | 8 |
| Synced every 2 MiB | 720 to 1,180 | 1.6 to 3.0 | 6 |
| `sync_file_range` on 1 MiB at a time (chosen: it asks for no commit of the file system's journal) | 970 to 1,220 | 1.8 to 2.8 | 4 |
| Read back with 32 MiB asked for ahead, as it was | 1,350 to 1,940 | 5 to 10 | 71 |
| Read back with 2 MiB ahead (chosen) | 1,310 to 1,740 | 3.0 to 4.7 | 6 |

In the cluster those two changes alone gained nothing that could be told from the noise. `/proc/PID/io` then showed the larger cause:
**a job read 0.5 to 1.4 GB from the disk for a file of 0.1 GB.** Each look at the directories scans every open file of three log nodes and of the archives, past the page cache,
and a job looked several times while it waited for its run. The earlier trial without the log nodes had kept the archives' scans.

A job now asks the running archivers, which have their indexes in memory, and itself reads nothing but its own file. It falls back on the directories if that fails, or if an archiver of its host is down.
A scan that goes on from where it stopped would also help `halvard export`, and was not built.

These are single runs of `tools/science_rows.py --seconds 4` or `5`, on a machine that was busy with other work. Each figure is with files, and in brackets without.

| row, and the machine's load | version | between points, ms | frames' wait, median, ms | p99, ms | end to file, median, s |
| --- | --- | --- | --- | --- | --- |
| `loop`, 25 to 45 | Before | 142 (33) | 75 (24) | 588 (42) | 3.2 |
| | Small steps | 233 (50) | 111 (31) | 444 (60) | 4.2 |
| | And from the archivers | 33 (33) | 24 (18) | 90 (43) | 1.6 |
| `loop`, about 150 | Before | 500 (117) | 265 (54) | 772 (130) | 6.6 |
| | Small steps | 367 (167) | 200 (78) | 747 (147) | 4.7 |
| | And from the archivers | 167 (183) | 87 (81) | 183 (240) | 5.0 |
| `files`, 25 to 45 | Before | 0 | 20 (21) | 97 (40) | 2.0 |
| | Small steps | 0 | 53 (25) | 106 (45) | 4.1 |
| | And from the archivers | 0 | 34 (36) | 151 (63) | 3.0 |
| `files`, about 170 | And from the archivers | 0 | 217 (52) | 440 (94) | 4.8 |

So the loop is mended, and queued points of 80 M events are not. Their files also came later, which may be the price of the small steps. They write 650 MB and read most of it back,
and even in memory their p99 was 42 ms against 16. The recount's burst on every core is the next suspect.

## A job that is called off

Two exporters now find a run at the same moment, when the archive secures it. That showed an older race. One published the file and removed the other's hidden file, the other then began its own,
and was killed as no longer wanted. The hidden file stayed for good. A job is now told by the end of its input, and removes its file before it ends
(`test_a_job_that_is_called_off_leaves_nothing`).
