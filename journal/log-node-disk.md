# How a log node uses its disk

## The problem

Three log nodes each take 190 MB/s from one instrument, often on one disk. Every acknowledgement and
every frame waits for a sync, and the whole cluster has 4 cores. The disk is ext4, mounted with
`discard`.

## How it was measured

`journal_bench` plays 8 streams at 60 Hz, 190 MB/s in all, into each of three stores for 8 s, and
times each append from the call to its sync. All eight entries of a pulse arrive at once at all three
stores, so the median is mostly the transfer of 9.5 MB. The machine was a 32-core VM that was **busy
throughout**, with compilers on the same disk. Each row lists rounds that were run back to back with
the other options, at a load average of about 20, 104, 37 and 73. Trust the cores, and only the order
of the tails.

| option | cores, three nodes | p50 ms | p99 ms |
| --- | --- | --- | --- |
| **direct I/O, files reused** | 0.16, 0.14, 0.19, 0.16 | 3.2, 3.4, 4.1, 3.6 | 49, 12, 9.7, 8.8 |
| page cache (`--page-cache`) | 0.65, 0.50, 0.55, 0.61 | 3.8, 4.5, 5.3, 4.4 | 10, 77, 28, 12 |
| direct I/O, files deleted (`--delete-files`) | 0.15, 0.14, 0.18, 0.16 | 2.9, 3.9, 5.0, 4.4 | 15, 23, 32, 31 |

## Decisions

**Direct I/O.** The page cache costs 0.4 cores more, a tenth of the budget. Direct I/O also means that
a restarted node sees the disk, and not pages that a failed sync marked clean. It needs one copy into
an aligned buffer, because entries arrive at any alignment.

**Reusing trimmed files.** Overwriting needs no block allocation and no discard. It had the better
p99 in three rounds of four, by a factor of 2 to 3.5, and the worse in the first. The price is that a
file is full of old, valid-looking records. So each file has a random salt in its name, and each
header's checksum covers the salt and the position.

**One series of files for all streams.** One sync then serves every stream. A file for each stream
was not built: it needs a sync for each of 12 streams on every pulse. Sharing has a cost, which came
up twice. A file lives as long as any entry in it, and nodes keep each stream's last entry for ever,
so the last few entries of a file are now copied forward. And all streams must be trimmed to the same
moment ([the archive](archive.md)).

**Tables beside finished files, and no trust in a scan.** A restart reads the tables and scans two
files, however much the node holds. Opening 0.4 to 1.3 GB took 48 to 543 ms under the loads above,
with no trend by size. A scan tells a torn tail from corruption only for the operator's sake: the log's
protocol never takes a restarted node's "absent" as proof.

## A wrong guess: two seconds of cache is enough

The first store kept 2 s of entries and read anything older from the disk, once for each reader. Under
faults on a busy machine, nodes fell more than 2 s behind. Each then read whole entries to get its
fifth of them, which saturated the disk, slowed the syncs and put more readers behind. Recovery took
26 s. Readers that gave up and asked again also left their old reads in the queue.

Now a node keeps 10 s, readers share a read that is under way and what it brought, cancelled reads are
dropped, and a read waits up to 25 ms for the writer to pause. With 120 readers and no cache at all
(`--replays 5`, load about 80, two rounds):

| | served to readers, GB/s | sync p50 ms | sync p99 ms |
| --- | --- | --- | --- |
| a read for each reader ([patch](alternatives/store-unshared-reads.patch)) | 0.85, 1.2 | 22, 18 | 81, 47 |
| **shared reads that give way** | 4.4, 5.4 | 8.6, 7.3 | 21, 18 |

These readers move in step, which is the best case for sharing. The longer cache costs memory: a log
node went from 0.5 GB to 2.2 GB at 40 M events/s.

## Snapshots

A snapshot can be recomputed, so it is never synced. Each name has four files that are overwritten in
turn, and names belong to shares, so thousands of runs take no more room than one. The reference
instrument puts about 13 a second on each node. At a facility's 160 a second of 300 KB on each of three
nodes (`--blobs-per-second 160`), the bench took 0.50 and 0.59 cores, and the sync p99 was 30 and 40 ms,
against 9 to 12 ms without them in neighbouring rounds. Half of those puts created their file. That is
a real disturbance, and a facility on one disk should expect it.
