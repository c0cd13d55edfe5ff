# Full snapshots, or incremental ones

Every worker saves its run totals every 5 s, at its own turn. The variant saves only what was added, and
everything on every third turn, since log nodes keep three versions.

Each figure is the median (range) of three runs on an idle 32-vCPU machine, at 40 M events/s. The
variants are in `alternatives/tree-variants.patch`, which applies to commit 632958a. Every run was exact.
The runs lasted 12 s, with no faults.

| | MB/s to the log | wait p99, ms | acknowledgement p99, ms | cores |
| --- | --- | --- | --- | --- |
| **full, staggered** | 7.9 | 29.4 (28.2 to 29.6) | 12.4 (11.7 to 12.8) | 4.20 (4.16 to 4.23) |
| incremental | 7.4 | 29.1 (27.0 to 29.7) | 12.2 (12.1 to 13.3) | 4.15 (4.11 to 4.26) |
| none | 0 | 28.4 (25.7 to 30.2) | 12.3 (11.1 to 13.3) | 3.89 (3.72 to 4.14) |

In 5 s a share gets a million events, which touch nearly all of its bins. So an increment is almost as
large as the whole, and saves 6%. These runs are short, and in a long one full snapshots grow as their
counts widen. Increments cost a second set of totals in each worker, and a restore that needs up to three
good blobs. We kept full snapshots.

Against none at all, they move the p99 of frames by 4% and of acknowledgements by 1%, and cost 0.3 cores.
