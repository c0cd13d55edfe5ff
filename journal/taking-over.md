# The archive takes over the log's files

## The problem

At 14da856 each event's 3.14 bytes were written five times: three journals and two archives. With frames and padding that made 17 bytes. The archivers fetched every piece through a
socket, copied it, hashed it, wrote it, read it back and hashed it again, for 0.54 cores at 40 M events/s. At 120 M events/s the
disk had to take 2 GB/s, and the p99 was 1.8 to 3.6 s.

## Options

Only the last was built. The others fell to argument.

| option | why not |
| --- | --- |
| The archive links the shared journal files. | They mix instruments, records and third copies. A third of each would be waste, and no deletion could free one. |
| Each stripe has files, which are handed over once they are closed. | A run must be in the archive a second or two after it ends. Closing each second makes 86,400 chunks a day for each stripe. |
| The archiver clones extents. | ext4 and tmpfs cannot. |
| The log's file is the chunk. | A piece has no number or pulse until its record commits, and may never get one. |
| **Each stripe has files. A chunk links to one while it is still open, and holds references into it.** | |

So a chunk is still the unit of repair, deletion and backup, and may mix references with pieces that were fetched. Older archives need no
migration. A stripe's file has the journal's own format, so recovery and recounts from the log needed only its name.

## Decisions inside it

- **The archiver's question turns it on.** A log node keeps a stripe apart only once an archiver on its disk has asked. So third copies stay in the shared
  journal, with its one sync and its reused files. Stand-ins need no plan, and an unused stripe has no file or thread. The first tenth of a second is copied.
- **A fetch waits up to 1 s for the piece's sync.** Answering from memory would have made a slow disk write each piece twice.
- **The archiver still reads every byte back,** and hashes it once, against the checksum in the committed record. That is stricter than before, when it
  compared only with what it had itself received.
- **A thread for each stripe.** Eight syncs in a row would multiply a slow disk's delay by eight.
- **A link is kept only if the file then has exactly two names.** Two archivers may sit beside one log node, and would otherwise count one file as two copies.
- **A deletion leaves kept bodies where they were,** in a sparse copy. Our first design rewrote the chunk with its bodies inside and removed the link.
  A live `rsync` that had copied the old references just before would then have lacked events that are kept.
- **A chunk of references grows when it is rewritten.** Versions are told apart by size, and these would have gone from one block to two and back.
- **Tails are cut.** If an archiver restarts, the log node goes on filling a file whose chunk is finished. The archiver truncates it once its own name is the last.

`model/taking_over.pml` has four broken variants, and `tests/archive/taking_over_test.cpp` two planted bugs. The simulations lay pieces out in the
archiver's file system when it asks, so they run the archive's side. The log's side runs in the store's tests and in every test with processes.

## Gains

`powder`, one run each. "Quiet" is a machine of 32 cores that ran nothing else, for 10 s after 3 s of warm-up, with every count exact. Those runs also have the shelf and the one follower.
The figures for 14da856 are from other machines.

| | 14da856 | now | machine |
| --- | --- | --- | --- |
| 120 M events/s in packets, on disk: p50; p99; max | p99 1,800 to 3,600 ms | 41; 55; 80 ms | quiet, with a disk of 2.2 GB/s |
| Bytes written for each event, at 40 M/s | 17 | 10.85 | quiet |
| The same at 120 M/s | | 9.45 | quiet |
| Archivers' cores at 40 M/s, in memory | 0.54 | 0.32 | quiet |
| Archivers' writes at 40 M/s | about 275 MB/s | 19 MB/s | busy |

The aim of 10.5 bytes is missed at 40 M events/s. Of 441 MB/s, pieces are 388, five copies of the frames 43, and padding, records and snapshots 10. Taking over the
frame stream too would give 10.4. We left it at first, since a log node keeps each stream's last entry for good, and its entries must finish in order. It was [built later](where-the-logs-bytes-go.md).

At 40 M events/s in memory, the log nodes take 0.85 cores and the archivers 0.32, against about 0.3 for their bytes alone. In millicores, by the profile:

| thread | largest parts |
| --- | --- |
| Log nodes' protocols | socket calls and wake-ups 183, socket copies 110, own code 113, `malloc` 39, hashing 21 |
| Log nodes' writers | writing 194, the copy into an aligned buffer 61, hashing 20 |
| Archivers | reading 89, own code 84, `malloc` 42, hashing 17 |

Receiving pieces at the alignment that the file needs would save that copy.
