# Fewer wake-ups

## The problem

One instrument at 40 M events/s took 2.4 to 2.9 cores, where counting and moving its bytes need 0.7. On 48 machines a log node's main thread was 82% busy.

On one machine the cluster sent 22,500 messages a second, and its threads were woken 23,500 times. Over half of its samples were in the kernel. No function of ours had 2%.
A log node's main thread spent 46% in socket calls and sleeping, even with its large messages on [other threads](link-threads.md), and 6% each in `malloc` and in maps by name.
Log nodes sent 3,400 batches of records a second, more than any other message, and each woke a reader.

## What was built

**A window wakes its readers once.** The record a pulse before the close woke every lazy reader too, [so that nodes could fetch early](standing-in-by-hedge.md#fetching-before-the-window-closes). That was before the shelf.
Now nearly every piece lies in shared memory on its reader's machine, and roots never wanted any. Each such wake cost every reader three messages, and the writer three commit points.

The reader knows best whether it must fetch. One that has had to takes the next 60 records at once, so it fetches pulse by pulse, and not five pulses' pieces in a burst. Only the first window of a disturbance fetches all six after its close.
We first meant ingest to decide, from the keepers that a record names. But it does not know of stand-ins, or of a shelf that has been overwritten.

**An archiver gets its records every 50 ms.** [It got each at once](bugs/paced-archivers-delay-frames.md), since a quarter of a second's reads in one burst had delayed frames. That entry measured 0.13 cores and 4 ms between a window's records together and each at once.
Three pulses' reads are a fifth of that burst. The beat is each link's own, so it does not fall on the windows' closes, as lazy reading would.

`facility_main` for 12 s with a fault every 5 s, before and after both. It has no CPU, so it shows messages and what they protect, but not cores.

| seed, hosts, faults | messages a second | p50, ms | p99 | longest |
| --- | --- | --- | --- | --- |
| 1, 48, pauses and cuts | 32,400; 29,200 | 41; 40 | 73; 67 | 122; 167 |
| 2, 24, pauses and power | 32,000; 29,500 | 61; 76 | 284; 307 | 384; 407 |
| 3, 48, pauses, a hot bank | 39,400; 35,000 | 43; 41 | 149; 143 | 249; 243 |
| 5, 24, cuts, a hot bank | 33,600; 30,700 | 61; 51 | 143; 134 | 199; 145 |

With no fault on 48 hosts, commit points fell from 623 to 403 a second, notices from 3,337 to 2,832, and batches from 6,034 to 3,916. The first two are from the single wake. Both changes share the third.

`speed_rows.py` on a quiet machine of 32 cores, with three copies of each piece. Old and new ran in turn, with new seeds, and every count was exact. `whole` lasted 6 s and `faults` 11, so a p99 is the worst or the second worst window.

| | before | after |
| --- | --- | --- |
| `whole`: cores | 2.51, 2.65, 2.58 | 2.47, 2.42, 2.45 |
| of those, archivers | 0.43, 0.45, 0.44 | 0.32, 0.32, 0.32 |
| log nodes | 1.01, 1.11, 1.06 | 1.05, 1.05, 1.05 |
| nodes and roots | 0.34, 0.34, 0.35 | 0.33, 0.32, 0.33 |
| `whole`: p50; p99, ms | 13; 19, 30, 17 | 13 to 14; 25, 40, 17 |
| `faults`: cores | 3.01, 3.11, 3.00 | 2.92, 2.85, 2.86 |
| `faults`: p99; longest, ms | 26, 25, 24; 30, 34, 40 | 36, 24, 32; 38, 29, 40 |

**That is 5%, and far from the 1.5 cores that were wanted.** The archivers' beat gains 0.12 cores, and the single wake about 0.02 on one machine, where a host's nodes already share one reader.
The p99 may have grown by up to 10 ms, which three such runs cannot tell from chance. **The log nodes gained nothing that shows,** though we expected a tenth.
Their cores go to the pieces' bytes and to 2,000 syncs a second, and workers' to one cold start for each window. No cut in small messages reaches those.

## jemalloc, again (not taken)

[It had saved 7%](cost-of-a-message.md#allocators-not-taken) at 4 M events/s. The cluster makes 800,000 allocations a second, and no place makes a tenth of its process's, so another allocator was the only way to them all.
These are `whole` with it preloaded, for 4 s each, on a busy machine.

| | cores | samples in the allocator; the kernel; elsewhere | anonymous MB |
| --- | --- | --- | --- |
| glibc | 2.83 and 2.77 | 748; 4,735; 3,535 and 678; 4,903; 3,086 | 1,134 and 1,104 |
| jemalloc 5.3 | 2.89 | 381; 5,126; 3,613 | 1,296 |
| The same with one arena, and never giving pages back | 3.91, at a higher load | 503; 8,412; 4,714 | 1,751 |

It halves the allocator's 8%, and the kernel took that back. So the most to be had is 4%, for 15% more memory, and every limit on memory would have to be measured again. mimalloc was not tried again.

## Not built

| option | why not |
| --- | --- |
| A source sends three pulses' parcels together | A rough version saved about 3,000 messages a second. But a source finds a dead ingest only by a parcel that is not answered, so it would begin up to 33 ms later, and that is the p99 under faults. Acknowledgements would also pass the 50 ms at which a spool begins to write. |
| Ingest holds the five pulses that close no window | The same, and old sources would take it for a slow ingest. |
| No notices from a reader's third log node | They are what commits a record at once when either of the other two is paused. |
| No early bins, or none to the standby root | Each crossing is 0.2 of 8 to 12 bytes an event. Without early bins, pictures came 10 ms later, and [wait for the frame stream](early-bins.md) after a takeover. A standby without deltas must replay before it can lead. |
| Rarer pings | They are a quarter of one instrument's messages on 48 hosts, but twelve share most of those links, and unused ones end after a minute. A reader's ping can be only a third rarer before its node counts as away. |
