# Deltas are pages: a narrow plane and a list of exceptions

## The problem

A worker folds only 20,000 events a window, into two histograms of 65,536 bins each. That is an awkward
density: about a fifth of the bins are hit, most of them once, and a hot pixel 90 times. The delta is then
added to the worker's totals, merged by a node, merged again, and added by two roots and two gateways.
A scalar prototype with varints took about a core for this, and the workers may send 50 kB each a window.

## The options

`alternatives/fold/options.cpp` has them all. One image, from the list of bins to the encoded delta
("make") and from there into totals ("add"). Warm caches, best of 15 passes over 50 inputs, one vCPU of
a 32-vCPU AMD EPYC at a load average of about 40, so differences under 1.5 times mean little.

| bytes / make us / add us | 2,000 events, 65,536 pixels | 8,000 | 20,000 | 20,000 events, 1 M pixels |
| --- | --- | --- | --- | --- |
| **byte scratch, pages** | 3,052 / 17 / 1.6 | **16,644 / 7.8 / 2.3** | **17,040 / 22 / 3.1** | 31,844 / 300 / 46 |
| **sort by page, pages** | **4,128 / 2.9 / 3.5** | 15,676 / 20 / 6.5 | 17,040 / 70 / 2.9 | **42,048 / 68 / 107** |
| radix sort, varints | 2,990 / 12 / 2.1 | 10,828 / 43 / 4.7 | 25,360 / 165 / 15 | 32,170 / 193 / 247 |
| 32-bit scratch, varints | 2,990 / 54 / 2.8 | 10,828 / 89 / 7.4 | 25,360 / 201 / 14 | 32,170 / 558 / 155 |
| byte scratch, LZ4 | 7,131 / 38 / 57 | 18,721 / 104 / 88 | 30,663 / 144 / 115 | 77,329 / 398 / 1,179 |
| byte scratch, zstd -1 | 2,970 / 92 / 72 | 7,796 / 235 / 127 | 12,549 / 321 / 163 | 32,618 / 1,217 / 1,039 |

## What we chose, and why

Sorting against scratch has no winner: each is two to six times quicker than the other on its own
ground. So the collector does both, and switches at about 512 events a page. What makes sorting cheap
is that the format does not need order. Entries may repeat and come in any order within a page, so one
counting pass by page is the whole sort, and sparse pages merge by being laid end to end.

At the reference density, two bits a bin are both smaller than varints and several times quicker, since
there is no branch for each bin. zstd would save a further quarter of the bytes for 15 times the CPU.
The workers send 70 MB/s, which is within their budget, so it buys nothing.

We left out a plane of one bit. By our estimate it would save a third of the image's bytes, but it turns
2% of the bins into exceptions, and an exception is a mispredicted branch at every step of the tree.

Totals hold a byte for each bin and a 64-bit remainder that is touched once in 256 counts. A worker's
totals are always cold, so what counts is memory traffic: 128 kB a window instead of 1 MB.

## The whole window

The figures from here on are from before [shares became stretches of pixels](event-order.md), which cut the
reference's deltas to 15 MB/s and removed the first two misses below.

`fold_bench`'s `window` runs all 200 workers in turn on one core, so each finds its tables evicted.

Milliseconds of one core for each 100 ms window, median of 5 runs, at a load average of 70 to 120:

| traffic | 200 folds | their totals | 40 nodes | 8 mergers | 4 followers | all | workers send |
| --- | --- | --- | --- | --- | --- | --- | --- |
| reference, 40 M events/s | 16.9 | 5.5 | 5.3 | 1.3 | 2.5 | **32** | 70 MB/s |
| reference, 120 M events/s | 45.3 | 7.3 | 6.6 | 1.8 | 3.7 | 66 | 88 MB/s |
| 400 events a pulse | 0.43 | 0.35 | 0.10 | 0.03 | 0.22 | 1.2 | 0.4 MB/s |
| 5.2 M pixels, 40 M events/s | 66.6 | 40.5 | 15.3 | 10.8 | 14.6 | 154 | 120 MB/s |

So the reference takes a third of a core, and a cold fold runs at 236 M events/s. One worker, one node, one
merger and one follower in a row take about 1 ms. Nodes send 20 MB/s in all, and mergers 6.6. A copy of a
worker's totals takes 1.4 us, the add after it 40 us, and encoding a minute's totals 0.26 ms for 153 kB.

## Misses

- With 5 M pixels the workers send 120 MB/s, over the 100 of the reference. An unsorted list spends two
  bytes on every event, repeats included. The scratch array would cut the image's bytes by a quarter, for
  four times the CPU to make it.
- It also takes 1.5 cores, most of it cache misses on 5 MB of tables and totals for each worker. Fetching
  ahead took about a fifth off. Building the tables takes 20 to 50 ms whenever the settings change.
- A hot pixel costs its page a whole 32 kB of remainders. With a thousand hot pixels in a bank of a
  million, that is every page, and a worker's totals take 9 MB.

## Wrong guesses

- Software prefetches of the 256 kB table of pixel scales did little, and the gather stayed at 29% of the
  window's profile. Plain loads of each cache line, in order, took it to 9%, plus 6% for the loads.
- The switch to scratch was first at 256 events a page. There the scratch is slow to scan and still gives
  lists: 4,000 events took 54 us, against 77 us for 20,000.
- Choosing a page's width from a quarter of its bins made no difference that we could measure.
