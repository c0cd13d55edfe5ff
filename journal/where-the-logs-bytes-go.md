# Where the log's bytes and cores go at a tenth of the rate

## The problem

Twelve instruments at 4 M events/s wrote 24 bytes for each event, and one at 40 M events/s 10.8, against an aim of 10.5. The twelve's log nodes took 3.9 cores and their archivers 1.4.
Their p99 was up to 3.8 s, which we put down to the disk.

Every figure here is from one run of 5 to 8 s, on a machine of 32 cores with a load average of 20 to 230 and a disk that others used. Variants ran side by side.
Bytes are sound. Cores differ by 5% or so between equal programs, and **no wait was measured**. The twelve could not be run there, so one to four of them were, on three log nodes.

## The bytes

We had taken the 24 for a regression from 17, and suspected snapshots and padding. But 17 was measured at 40 M events/s. For `powder` at 4 M:

| | bytes an event | copies | written |
| --- | --- | --- | --- |
| Events, inline | 3.7 | 5 | 18.5 |
| Frames | 1.1 | 5 | 5.5 |
| Snapshots, padding, tables and notes | | | about 1 |

A bank's pulse of 8,000 events has an entropy of about 3.5 bytes an event, so packing can gain nothing. Only copies can go.

| | at 4 M/s | at 40 M/s | log nodes' cores at 4 M/s; archivers' | their wake-ups a second |
| --- | --- | --- | --- | --- |
| Before | 25.1 | 11.0 | | |
| **The archive takes over entries of 128 KiB or more** | 21.4 to 22.2 | **10.3** | 0.33; 0.07 | 4,300 |
| The same from 8 KiB ([patch](alternatives/inline-entries-taken-over.patch)) | 15.7 | | 0.48; 0.11 | 10,200 |

A stream in files of its own costs a sync for each entry. On this file system, an ext4 without a journal, a sync sleeps three times: for the data, the inode and the flush.
So the last row costs the twelve about 2.3 cores and 11,000 more syncs a second, to save a quarter of the bytes. We left it out.
**Taking over also saves no new blocks,** since the log's shared files are used again and the archive's are not. If new blocks are what a virtual disk is slow at, it gains less than its bytes suggest.

These were not built:

| option | why not |
| --- | --- |
| One series of files for each instrument, which all its streams' chunks take over. It would give about 15 bytes with no more syncs. | Nine chunks would share a file. A backup without `rsync -H` would copy it nine times, and neither a deletion nor a stream that moves to another archiver could free it alone. It needs a new unit of the archive. |
| One of the three nodes syncs its files only every 100 ms, and its archiver takes those over. | It saves one copy of five, and every commit then waits for the slower of the other two. |

### How entries are taken over

The archiver tells the log node on its disk so when it subscribes, and each batch then says where its entries lie. The archiver reads those records back, and compares each with the body that came by the link.
So a wrong or stale place costs only a copy. The rest is [as for pieces](taking-over.md). Four things were new:

- A stream's entries must finish in order, so a stream changes writers only while none of its writes is under way.
- A log node keeps each stream's last entry for good. Its file is finished once only that is left, so that a full log can move the entry and free the file.
- A file of its own grows as it is written, while the shared journal took its room in advance. After a write finds the disk full, the stream goes back there.
- When a frame's bins expire, its body is replaced and not just removed. A rewritten chunk would have pointed at the old body with the new length. We found that by reading, and it now compares checksums.

## The cores

A log node's profile is flat: sends 23% of its protocol thread, `malloc` 15%, sleeping and waking 10%, and receiving 8%. All its threads together cost 100 to 170 µs for each wake-up, whatever the load.

For two instruments, log nodes sent archivers 3,600 messages a second in 3,000 writes, which was 40% of all their writes. Every archiver follows every detector's records for its spare stripes, and each got each window by itself.

| change | its own gain | kept |
| --- | --- | --- |
| Archivers' readers are paced: all of a link's get their new entries together, every 250 ms. | The archivers' protocol threads went from 0.147 to 0.095 cores for two instruments at 4 M/s, and from 0.148 to 0.089 for one at 40 M/s, with half the wake-ups. **The log nodes gained only 1 to 5%,** where we expected a quarter: those writes had mostly shared a wake-up with others. | yes |
| Snapshots that come within 25 ms are stored in one step. | 6% of the log nodes' wake-ups and 3% of their cores, for one instrument. It should be more for twelve. | yes |
| Writes that no frame waits for, and third copies, begin a sync at most every 5 ms ([patch](alternatives/unhurried-syncs.patch)). | 14% fewer writes and 2% of the cores in memory, and nothing on a busy disk, whose syncs gather by themselves. It delays acknowledgements, and might make a sound keeper rank as slow. | no |
| A round waits 6 ms in place of 3. | 3% of the wake-ups. Sources changed ingest six times in that run. | no |
| The heap in huge pages. | 7% of the log nodes' cores. It had [the worst tail](speed.md) before, which we could not measure now. | no |

The first pace began anew with each delivery's next entry, so its period was up to a pulse longer, and a second held three deliveries or four. A test that counts an archiver's fetches in one second failed by that.
Each link now keeps a steady beat. The pace also [delayed frames](bugs/paced-archivers-delay-frames.md), so records that list pieces no longer have it.

## Left

- The aims of 8 cores for the twelve and 1.2 for one are missed. A piece costs each of its three log nodes about seven wake-ups, three of them in the sync.
- In a cluster's first 20 s, making the snapshots' files is a fifth of the log nodes' cores. Most of it is ext4 passing over inodes that were lately deleted. Cells in shared files would avoid it,
  but a test that snapshots are spread in time goes by each share's files.
- The protocol thread is [still one](link-threads.md#twelve-instruments-on-one-machine). Twelve instruments at full rate, backlogs and floods need a quiet machine, and were not measured.

## The twelve on a quiet machine

Each row is one run of `tools/speed_rows.py` at ccabd6ea.

| load | worst p99, ms | cores | log nodes' cores | bytes an event |
| --- | --- | --- | --- | --- |
| 4 M/s | 53 | 9.9 | 3.7 | 19.2 |
| The same, with entries taken over from 8 KiB, twice | 149, 245 | 13.5, 14.8 | 5.8, 6.0 | 19.8, 19.5 |
| The same in memory, without that | 29 | 12.1 | 4.2 | |
| 40 M/s in memory for 6 s, on 18 log nodes | 16,637 | 19.2 | 10.3 | |

So taking small entries over lost in every column, even in bytes, which it had seemed to save for one instrument.
At 4d1959b6, on a machine whose host was busy, the 4 M/s row had a p99 of 18 s. At 40 M/s, six log nodes then took exactly 6.0 cores and fell 164 s behind.
That looks like their protocol threads spinning once readers lag, but we have no profile of it. Eighteen log nodes were not each at one core, and still did not keep up.
[A later profile](bugs/late-readers-never-catch-up.md) found other causes.
