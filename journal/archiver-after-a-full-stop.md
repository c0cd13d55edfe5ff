# An archiver that never caught up

## The problem

On seed 812 of [the independent check](independent-check.md#the-fourth-check-faults-in-a-rush), two full stops
at 40 M events/s left the archiver at about 130 MB/s, and the log nodes grew to 13 GB each. The archiver had
also sent 34 GB to gateways. That run's data were not kept, so what follows is a reproduction of its symptoms.

```sh
tests/independent/check.py --config examples/powder.toml --rate 40000000 --seed 812 --faults \
  in_a_rush:everything:empty:after:8 in_a_rush:everything:everything:during:8 pause:worker:20
```

Its sources send 172 MB/s. On a quiet disk it recovered three times of three at a66b035: as above without
the pause, with outages of 10 s, and on eight cores. The archiver caught up at 750 to 990 MB/s, and no log
node passed 4.6 GB. Seed 812 had shared its disk with three other runs. So we added a neighbour: two
threads that each overwrite and sync 8 MiB at a time. The cluster kept up beside it until the first stop.

## The cause

A log node had two threads for reading its disk, and [each read waited](log-node-disk.md) up to 25 ms for the
writes to pause. Beside the neighbour the nodes were syncing for 90% of the time, so most reads waited it
out. The three nodes together made 140 to 210 reads a second.

An archiver reads up to 1 MiB at a time. With almost no other reader it got 90 to 150 MB/s, which is less than
comes in. After the second stop, repair and replays took up to 4 MiB a turn in the same queue, and left it about 50 MB/s.
An archiver that keeps up is served from memory, so this shows only once it is behind, and then it stays behind.
The streams share the log's files, so the slowest one decides what is freed.

| wrong guess | what was measured |
| --- | --- |
| Gateways starve the archive's writes. | It fell behind while it sent gateways nothing and used a tenth of a core. A run that sent them 0.6 GB failed, and one that sent them 24 GB recovered. |
| 130 MB/s is the rate of ingest, and something else pinned the log. | Ingest stayed at 172 MB/s, and every stream's archive grew, too slowly. |
| Its background thread, at nice 10, gets no core. | It waited for one up to 70% of the time, but only in the seconds after a start. |
| The disk was simply too slow. | It had the bandwidth: see below. |

## The fix

The archiver's reads have two threads of their own on each log node, and give way to nothing. It still
waits during a [rush](../docs/internals/priorities.md#working-off-a-backlog), which is when commits need the whole disk.
Larger reads or a shorter wait were not tried, since either would leave it in a queue behind any number of readers.

Each row is one run beside the neighbour, on a machine that other work kept at a load of 10 to 40.

| code | archiver while behind after the second stop, MB/s | fullest log node, GB | repaired and live after each fault, s |
| --- | --- | --- | --- |
| a66b035 | 50 | 11.4 and growing | 29.5; not within 28, when the run was ended |
| a66b035, without the Python viewers | 46 | 10.5 and growing | 19.8; not within 28, when the run was ended |
| its own threads | 450 to 510 | 4.2, then 1.1 | 8.0; 8.6 |
| and the gateway's changes below | up to 720 | 4.1, then 1.1 | 5.6; 5.1 |

The last run was judged, and passed. Its neighbour slowed the syncs less: the nodes were syncing for about 75% of the time.
The second row's viewers had failed by our mistake, a newer Python package with the older program.

## The 34 GB

That was a second fault, which cost bandwidth but did not stop the archive. A `windows()` loop that has fallen
behind asks for one window at a time, and a window's frame is about 0.5 MB.

1. The archive started a reader at the head of the 64 MiB chunk that has its pulse. It now uses the chunk's table
   if that is in memory, as it is after one read.
2. A restarted gateway did not know where earlier corrections lay, and read through the outage for each of its
   windows. It now remembers the commits that it has read through.
3. It skipped to a correction only if that was over 64 commits away. It now also skips 4 MiB.

Bytes sent to a fresh gateway for each old window of `image`, in one run each:

| code | 30 at random, MB | 100 in order, MB | 46 to 75 that had been partial, MB |
| --- | --- | --- | --- |
| before | 28.4 | 24.0 | 45.6 |
| 1 and 2 | 4.2 | 4.3 | 20.1 |
| all three | 4.4 | 4.6 | 10.6 |

## What is left

- Each reader is sent 3 to 4 MB ahead before it can be stopped, and each histogram of a window has its own reader.
- The first reader of a chunk still starts at its head. The runs above had few chunks of frames, so windows
  drawn at random from hours would cost about 32 MB each.
- In the archiver, readers and writes share one background thread. Readers get one read at a time there, against
  up to 16 MiB for each stream that is behind. It kept up while it sent nodes 1.5 GB/s.
- What the archiver's catch-up now costs the live windows on a busy disk was not measured by itself.
