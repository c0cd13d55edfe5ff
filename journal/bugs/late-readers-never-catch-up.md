# Nodes that were 2.5 s late fell further behind for as long as the load lasted

**Seen.** Twelve instruments at 40 M events/s fell 164 s behind on one machine. Half of that, six on three log nodes with the data in memory, kept up with a p99 of 126 ms.
But after their nodes, mergers and roots had been paused for 2.5 s, windows waited up to 19 s. Six cores were idle meanwhile, and the workers did a fifth of their usual work.

**Causes.** A node that is over a second late finds nothing on the shelf or in a log node's cache, so each piece is read from the disk.

1. A log node read two pieces at a time. Each first waited up to 25 ms for the writes to pause, and the next began only once the busy protocol thread had come by.
   So the three read 1.1 to 1.4 GB in a whole run, while the load brought 0.75 GB a second. The log was trimmed meanwhile, and the nodes went on to the archives.
2. After each read, an archiver compared every queued read with the 256 that it keeps. That is quadratic in the queue, and took up to 0.8 of a core.

**Wrong guesses.** We had suspected `JournalReader::move_up` and `Callers::keep`, and neither stands out in any profile. The six log nodes' "exactly 6.0 cores" was a sum over all their threads, and no evidence of spinning.

**Fix.** A reading thread takes a round of up to 8 MiB or 64 loads, and gives way once for it. Both queues are now a `ReadQueue`, which finds the reads that a load answers by their place.

Hashing a piece before walking its blocks went in at the same time. The walk was 14 to 17% of the protocol thread, against 6% for the hash, which we put down to its meeting each header outside the cache.

Three runs each, alternately, on 32 otherwise idle cores: 12 s of load, with the pause after 3 s. Every run that finished was exact. The three changes were not measured apart. In the runs marked *, the host took 3 to 5 cores away.

| | before | after |
| --- | --- | --- |
| The longest wait for a window, s | 14.2, unfinished 20 s after the load\*, 17.5\* | 11.1\*, 5.3, 9.3 |
| Read by the log nodes, GB | 1.1, unknown, 1.3 | 17.1, 5.1, 1.0 |
| The first instrument's p99 from source to ingest, ms | 123, unknown, 159 | 3,687, 827, 149 |
| The three protocol threads, cores | 2.55, 2.36, 2.34 | 2.05, 2.04, 2.25 |

**The price** is in the third row: where the log served the late readers, sources waited longer. Only the last run did the same work as before, so the hash's order gains about a tenth of the thread.

**Left.** Recovery at this load is still slow. In the last run the log had trimmed early, and an archiver serves one read of 1 MiB at a time.
On a crowded machine that gave the cluster about 3 cores, three runs of the new program did not get their events saved in time. Side by side on still fewer cores, the old one failed in the same way. Sources then find the log nodes silent, and few pieces are written; we did not look into that.

**Tests.** `ReadsThatAreFarApartInTheQueueShareALoad` and `QueuedReadsGiveWayTogether`.

## The twelve need more cores than there are

Six take 13.1 cores and their generators 4.4, so twelve would need 35. One run of the twelve for 7 s, with the fix, was exact and 5.8 s behind. No protocol thread ran for over 43% of the time, and on average each waited 58% for a core.
So a loop for each log would gain nothing there, and only less work would. The six's log nodes took 5.5 cores before the fix:

| threads | cores | largest parts |
| --- | --- | --- |
| Protocols | 1.9 | checking pieces 20%, waking writers and link threads 12%, sends 10%, `malloc` 10%, maps by name 8%, the one heap's lock 3% |
| Links | 1.6 | sends 36%, sleeping and waking 17%, receiving about 25% |
| Writers | 2.1 | writing to memory 57%, the copy into an aligned buffer 11% |

Not built: relaying by a place on the shelf, which would spare two of a piece's three sockets on one machine, checking on the link threads, and a pool of writers that wake each other.
