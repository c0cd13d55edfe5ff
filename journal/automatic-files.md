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

`tests/e2e/scan_bench.py powder --rate 40M`, on an otherwise idle machine of 32 cores with one disk for everything. The cases took turns, three times each.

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

What is left is the disk, though that is not proved. An export syncs 64 MB at a time, which at 300 MB/s would hold a log's sync for about the 200 ms that is seen. The next steps are
`--files` on another disk, to confirm it, and then smaller steps in `WriteBehind`.

Python used to ask every 50 ms whether a run had finished, which alone was the whole budget between points. A gateway now answers when it has. That was not timed by itself.
