# One run's recount at 4,000 M events a second

On 48 machines, with twelve recounts at once, each run of 3.6 G events went at 640 to 990 M a second. The target leaves
0.9 s for the whole of one.

## The roofline

An instrument's 16 stripes have 32 copies, so at most 32 hosts and 256 cores can count. The command has one link, of 0.5
to 1.7 Gbit/s. These are estimates for 3.6 G events, from the sizes and CPU times of the run below.

| part | before | now |
| --- | --- | --- |
| Counting, over 256 cores | 27 ns an event: 0.38 s | 16 ns: 0.23 s |
| Reading, for each of 32 disks | 300 MB. Archives bypass the page cache, so this needs 330 MB/s at the least | the same |
| Open chunks, read whole by the command to list them | up to 64 MB for each copy of the frames, and more for every other stream | nothing |
| The monitor's inline events, through the command | 34 MB | their heads |
| Replies | about 4 bytes a bin | bit-packed, and a third fewer of them |
| Marks and deletions | 3 or 4 round trips for each archiver, one archiver after another | 2 round trips in all |
| A host that is gone | 2 s for its holdings, and then redials | none if it refuses; 50 ms and twice the others' time if it is silent |

The frames' bins for each window were suspected, and are not read. But the totals' entry was read together with the
4 MB after it.

## Measured

Eight hosts on loopback, one run of 600 M events of `examples/powder.toml`. The 32 cores had a load of 42 to 53 from
other work, and counting has the lowest priority, so wall times mostly show that load. Three recounts each.

| measure | before | now |
| --- | --- | --- |
| Whole command | 1.9 to 2.1 s | 1.3 to 1.5 s |
| Core-seconds in the command | 1.8 to 2.2 | 0.31 to 0.38 |
| Core-seconds in the archivers, with repeated jobs | 15.8 to 19.5 | 9.5 to 10.9 |
| With one archiver paused (before), or its whole host (now) | 3.8 s | 1.5 s |
| A run of 2 M events: to the verdict, and to the exit | | 0.23 to 0.35 s, and 0.39 to 0.57 s |

Separate machines have not been measured since.

## Reading from other hosts

| option | why not |
| --- | --- |
| Archivers show their files, and the command lists them (as it was) | Listing reads each open chunk whole. Every thread had a link and a handshake of its own, and nothing could be hedged. |
| The same, with a request that scans a chunk on the archiver | It still reads 64 MB from the disk for what the archiver's index already knows. Not built. |
| **Archivers answer from their index, on one link each** | Chosen. `Hedge` repeats a late read to the other copy. Only secured entries are seen, which is up to a second later. |

Counting does not use `Hedge`. An idle keeper repeats its twin's last open job at once, which needs no timer, and costs
about a tenth more events counted. It does not use `BackgroundCredit` either: it sends little, and its threads have the
kernel's lowest priority for cores and disk.

Writing a loss off still waits for every archiver, since it acts on what none of them has.

## The binning

Half of the archivers' time was in `Counter::fill`, 1% in unpacking, and about a fifth in clearing and adding 8 MB of
sums for each thread of each request. Partial sums now have only the bins that their source can reach.

| version of the loops | core-seconds in the archivers |
| --- | --- |
| Scalar, without branches on the data | 13.2 to 14.3. The guess that mispredictions were the cost was wrong: `fill` got no faster. |
| Highway, with `Compress` to keep the events on the axis | 15.2 to 16.7. Highway 1.0.3 copies a 2 kB table to the stack for each call. |
| **Highway for the divisions and guesses, and scalar for the rest** | 9.5 to 10.9 |

The profile is now flat. Skipping the comparison with the edges where the guess is far from one would gain more, but
would rest on an analysis of rounding, and the recount is there to be plain.

## Export

On one host its time is that of the thread that writes the file, and most of that is the kernel's. The check that a
block's ids are of one bank now takes 64 at a time. Three alternating exports of the same run from `--archive` took 5.5,
4.8 and 4.7 s before, and 4.4, 5.0 and 4.1 s after, with about 0.6 core-s less. c06fc0c was not run again.

## A recount that came too soon

Once, just after a host had been replaced, a recount called an entry of the timing stream missing. We could not repeat it in twelve tries. By
reading, it was on other hosts' log nodes and not yet secured in an archive, which is all that other hosts now show. Reads of pieces already
waited up to 3 s for that, so every read now shares their loop.
