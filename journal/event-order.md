# Sources sort by pixel, and a share is one stretch of a batch

## The problem

Events in no order packed to 5.0 bytes. Three log copies and the archive then wrote 820 MB/s at
40 M events/s, which was more than the disk would take for long, and the network capped the facility.

The workers had a problem too, and it looked unrelated. They took 33 ns an event in a real cluster, ten
times the fold benchmark. Blocks were dealt to shares in turn, so each of a bank's 25 workers touched all of
that bank's scales, scratch and totals in every window, and found them cold. With 5 M pixels that was
6 MB a worker.

## The options

`alternatives/fold/orders.cpp` runs one window of the generator's traffic each way. One vCPU of a busy
Zen 5 machine (load average 30 to 50 of 32), best of 5, with warm caches. Bytes are exact; times
that differ by less than 1.5 times mean little. The rows by time leave out the sort, which took 3.6 ns
[when we built it](event-packing.md).

| reference, 40 M events/s | bytes an event | source, ns | fold, ns | deltas, MB/s |
| --- | --- | --- | --- | --- |
| as drawn | 5.02 | 0.7 to 1.2 | 3.0 | 70 |
| by time | 3.42 | (0.7 to 1.2) | 3.1 | 71 |
| by pixel, blocks dealt in turn | 3.14 | 3.3 to 4.4 | 3.0 | 71 |
| **by pixel, a stretch for each share** | **3.14** | 3.3 | **1.3** | **15** |
| the same, of events that came in order of time | 3.01 | 3.6 | 1.4 | 15 |

| bytes an event / deltas, MB/s | as drawn | by time | by pixel, in stretches |
| --- | --- | --- | --- |
| 120 M events/s | 5.01 / 89 | 3.22 / 89 | 2.90 / 24 |
| 4 M events/s | 5.02 / 17 | 3.87 / 16 | 3.64 / 8.4 |
| 5.2 M pixels | 5.53 / 121 | 3.86 / 121 | 3.65 / 26 |
| a tenth of events in one pixel | 5.01 / 70 | 3.40 / 70 | 2.98 / 15 |
| half in the prompt pulse | 4.54 / 62 | **3.07** / 62 | 3.13 / 14 |
| 80% in one bank | 5.01 / 45 | 3.19 / 43 | 2.91 / 13 |
| 17 unequal sources | 4.69 / 41 | 3.24 / 41 | 2.91 / 17 |
| 300 events a pulse (not sorted) | 6.39 / 0.17 | 6.34 / 0.17 | 6.39 / 0.17 |

## Why

**Either order saves about the same bytes**, because what is saved is the order itself: some log2(n) - 1.4
bits an event. Pixels come out ahead through their code. Steps of a fixed width pay for the largest step in
the block, while a stair (Elias and Fano's code) is within a bit of the least possible. A stair over times
should do as well, by our estimate, and we did not build it.

**Only the order by pixel helps the workers, and only with stretches.** Sorting alone changes no delta,
as the third row shows. But the ith 25th of a sorted batch holds nearly the same pixels in every pulse. So a
worker sees 2,600 pixels and one or two groups, and its tables, delta, totals and snapshot shrink with that.
Shares stay equal in events whatever the picture, a hot pixel is split between workers, and nobody has to
know the geometry. A log node now serves a share without copying it. Nothing relies on the order: an unsorted
batch is only dearer.

The cut moves by a fraction of a block from entry to entry, so that batches of few blocks still go round all
shares. Each entry says how it is cut. Changing the rule for old entries would have made their shares disagree
with the snapshots already taken.

`halvard bench cores`, one run of 12 s each, with the data in memory, at a load average of about 10: workers take 0.33 cores at
the reference, of which the code in `fold` and `events` is 0.13. With 5 M pixels they take 0.43, and the whole cluster 2.5. It had
been 8.8, though with 150 viewers and faults, on a slower machine, and before other savings in the log and the tree.

## The sort

A stair needs order only in the bits that it holds, and is shortest at about one rise an event. So one
counting sort into about n buckets is enough, over the top bits of pixel and time together. That one rule
covers a million pixels (the low bits of the pixel stay unsorted), a small bank (the top bits of the time join in)
and a monitor. A bucket of 512 events or more is sorted again by the same rule, which deals with hot pixels and wild ids.

| reference, sort and pack, best (median) | ns an event |
| --- | --- |
| pack alone | 0.7 (1.3) |
| fresh memory for each batch, scalar prefix sum | 6.1 (8.1) |
| memory kept by the thread, vector prefix sum, 2n buckets | 4.2 (5.4) |
| **the same with 1.25n buckets** | **3.3 (3.6)** |
| two levels, so that each fits the first-level cache | 4.6 (5.1) |

## The cost, and misses

- **The sort adds about 2.6 ns an event with warm caches, against an aim of 2.** In the generator, which sleeps
  between pulses, it was 6 to 7 ns: a quarter of a core at 40 M events/s. The cluster's cores leave the generator out, so
  this is work moved out of what is counted, as well as work saved. The Kafka bridge pays it too.
- The generator prepares a pulse before it is due. A real source sorts after the pulse has ended, which adds 0.2 to 1 ms
  for a bank of the reference. The benchmarks' wait does not include that.
- The order of events within a pulse is lost, so an exported file is not in order of time.
- Each batch is sorted alone. A pulse sent as many small batches saves less, and one under 256 events nothing.
- Buckets of tens of events are not sorted again. A source whose ids have wide gaps can lose up to a byte an event so.

## Wrong guesses

- We first allocated the sort's arrays for each batch. On a machine where a fresh page is dear, the generator took 4.6 cores
  and fell behind at 120 M events/s. With the memory kept, and the next fix, it took 3.0 and kept up.
- The generator fetched each pixel's slot ahead, but a slot is 20 bytes and a quarter lie across two cache lines.
  Fetching both took the draw from 11 or 13 ns to 7, and from 22 to 10 with 5 M pixels, though the load also fell. The events are the same.
- Fetching the sort's output ahead, for a thread that wakes cold, made no difference that we could measure.
