# Small sends, backlogs and idle streams

All three come from one cost: every batch was a message, a log entry with its state, and an answer.
The machine ran 1.5 to 2.5 times as many threads as it has cores throughout, so compare figures only
within a table. The clusters were the reference instrument with 8 workers and 4 nodes.

## Joining small batches (39be897)

While an earlier batch is unanswered, the library joins consecutive small batches of one pulse, and sorts
and packs them again. They go when the answer comes, at 32,768 events, or at once with a new watermark.
That needs no timer. It joins only batches that an ingest must judge alike, having checked each one's
checksum and size itself, so the protocol and the log are unchanged and no refusal has to be taken apart.

`tests/e2e/packets_bench.py` and `packets_main`, with packets of 100 events and the data in memory:

| way | before, M events/s | after |
| --- | --- | --- |
| C++ (three runs, alternated) | 2.2 to 4.2 | 22 to 34 |
| the pipe (one run) | 4.3 | 20 |
| Python (one run) | 4.9 | 15 |
| C++, in batches of 32,768, as the ceiling | | 42 to 77 |

The sending process used 16 to 19 µs of CPU for a packet, and now uses 3.3 to 4.1, over two threads. The
same events in large batches take 1.2 µs, with TLS and three pieces. Packing a packet, unpacking it and
giving it an outcome should add about 0.5, so the roofline is near 1.7 µs: 60 M events/s on one core.
The rest is spread over page faults of a growing backlog, memory that one thread allocates and the other
frees, and their lock. In the pipe, parsing JSON comes on top.

It costs a joined batch up to one more round trip before its outcome, and a pulse's last packet up to
0.15 ms of packing (32,768 events at 230 M/s).

These came with it, and were not measured apart: the source's thread is woken once for all waiting
batches; `halvard send` flushes once for the outcomes that come together; Python writes an events line by
hand, and settles a run of saved batches at once; a small batch no longer clears and pads a whole block
(a7784f8; the two functions that did were 12% of the profile, and are now 6%).

| option | result |
| --- | --- |
| Put the packets' blocks end to end, without packing again | Not built. Unsorted events take 5.1 bytes instead of 3.3, in five copies, and a share would meet every pixel. |
| Join at the ingest | Not built. It keeps a message for each packet, and small batches could never go as pieces. |
| Wake the thread only for every 64th small batch (`alternatives/source-fewer-wakes.patch`) | Waking and switching were 22% of the profile, so this looked certain. It gave 28 to 31 M events/s against 30 to 31, with as many voluntary switches: they are not these wakes. |

## A backlog is bound by its entries (not mended)

[A later measure](backlog-of-small-batches.md) has each stage's cost.

The guess was that the disks bound it, since an hour at 1 M events/s is some 60 GB in five copies. It was
wrong. `recovery_bench.py`, seconds until every batch was saved, with one run each:

| silence | rate | data | c06fc0c | before joining | after |
| --- | --- | --- | --- | --- | --- |
| 60 s | 1 M/s | on disk | | | 9.0 |
| 60 s | 1 M/s | in memory | | | 8.7 |
| 30 s | 1 M/s | in memory | 2.6 | 5.5 | 5.6 |
| 30 s | 0.4 M/s | in memory | 2.8 | | 4.5 |

Neither the disk nor the number of events matters much. Each entry costs the generator 80 to 170 µs, and
each log node 40 to 110. It is also slower than in c06fc0c, for a cause that was [found later](backlog-of-pieces.md). With so few
nodes a batch of 7 kB may go as a piece, but the lower rate is below that size and is slower too.

A record has one `pulse`, which windows, the fold, recount, export, deletion and piece listings all rely
on. Several pulses in an entry need a list of pulses and block counts there, with every share's blocks
cut for each pulse.

Later, with 40 s of silence at 1 M/s on a machine at load 50, saving took 5.7 s. Gathering the sends between source and ingest
gave 6.2 s beside it, and was left out. In a profile of such a backlog no thread that was sampled was full: a log node's was half
busy, and an ingest's a seventh. The generator's threads mostly switched, so the bench may measure its hand-overs under load.

## Idle streams

The archive was [mended later](idle-writes.md). These were the first findings.

With no sources, nothing is written to the journals or the archives. With every source sending at 60 Hz
and one event a second, measured twice over 21 s:

| where | kB/s | why |
| --- | --- | --- |
| three journals | 1,780 | 433 syncs a second, each padded to 4 KiB. The space is used again. |
| two archives | 417 | For each copy: 16 for each of 9 event streams, 25 for timing, and 12 each for sensors, frames and summaries. |

Padding is under a fifth of an archive, and zlib on stretches of 16 KiB leaves a fifth to a quarter. So no
one change reaches a twentieth. It needs an entry for each window instead of each pulse (6 times fewer
for events and timing), compression in the archive, and quiet streams secured less often than each second,
since 13 streams at 4 KiB are 53 kB/s alone.

Joining watermarks in the source looks simple, and is wrong: after a restart, `Liveness` takes a watermark
that leaps for pulses that were missed. The ingest must see each one, and put off only the entry. It must
then write at once when a command cuts a window short. Acknowledgements would then come once a window, so a source
that waits for each would be six times slower, and one that is idle would notice a failed ingest 200 ms later.
