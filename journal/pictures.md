# Pictures: painted on demand, one byte a cell, from sums of 32 bits

## The problem

150 viewers may cost 2 cores, and 2 MB/s each, which is 200 KB a frame. They look at different sums, at
different sizes and zooms. `tests/gateway/crowd_main.cpp` is the hard case: every viewer has its own
sizes and its own region, and there are 31 sums, 25 of them personal clears. The machine was busy
(load average 30 to 140 on 32 cores) for every figure here, which inflates the memory-bound ones.

## Pull, not push

A picture is an answer to a question: this view, including at least frame S, and not version V. The
question is asked only when one of the view's viewers has acknowledged enough and its socket is free.
So a stuck viewer causes no painting, overload lowers the picture rate and builds no backlog, and a
download over HTTP is the same question asked once. TCP's own backpressure would not do: a browser reads
its socket however far behind the page is.

## Encoding

Eight banks of 128 by 128 cells (`picture_bench`, which keeps all three):

| encoding | one window | a minute's totals | CPU |
| --- | --- | --- | --- |
| narrowest exact integer | 263 KB | 526 KB | 0.23 ms |
| the same, with zstd level 1 | 99 KB | 208 KB | 1.9 to 2.4 ms |
| one logarithmic byte | 132 KB | 132 KB | 0.41 ms |

Compression is exact, but 150 different pictures would take 3 cores, and its size grows with the run,
because Poisson noise does not compress. A colour map has 256 levels anyway. So colour maps get the byte,
and every number that is read (the cursor's cell, spectra, totals, downloads) stays exact.

## Where the time went

On a warm cache, adding a window to a sum of 524,288 bins takes 0.09 ms, and reducing it 0.12 to 0.36 ms.
From that, 150 viewers were expected to cost 1 core. They cost 1.9 across two gateways. The profile put
19 to 36% in adding windows: 62 sums of 4 MB each fit no cache.

- **Clears.** Each was a sum of its own, updated with every frame, also for the 30 s that it is kept
  after its viewer has gone. With 25 such leftovers the 150 viewers cost 2.06 cores and fell to 8
  pictures a second. So all of a histogram's clears were made to lean on one running sum, and each kept only its
  difference from it, until the narrower sums below replaced that. The 150 viewers went from
  1.86 and 1.90 cores to 1.36 (9.4 pictures a second).
- **Sizes.** Screens differ by a few pixels, but a cell is a whole number of bins. Pictures are therefore
  shared by their tiles, not by the size asked for. The 1.9 cores above already include this; before it,
  the only run was too starved to compare.
- **Not built:** keeping sums in each view's own cells. It would make spectra nearly free, but needs the
  full bins as well, for the next zoom.

1,000 such viewers cost 2.4 cores on two gateways, and get every summary but only 2.6 pictures a second:
one thread paints for each instrument. More gateways divide that work.

## How wide a sum is

At 4 M events/s, half of a gateway's time still went into adding, subtracting and reducing 64-bit sums. Each
is cold in the cache by the next frame, so the cost is bytes of memory. At that rate there is about one event
for each bin in a window, so work in proportion to the events would be no less. Each pair below ran at the same
time, as two clusters, at a load average of 50 to 75. Cores of both gateways:

| sums | 2 large instruments at 4 M/s, 24 viewers | 40 M/s, 150 viewers | the crowd |
| --- | --- | --- | --- |
| 64 bits, with shared clears (two runs) | 0.63, 0.64 | 0.52, 0.54 | 1.33, 1.28 |
| A byte, and a 64-bit remainder (`alternatives/gateway-sums-in-totals.patch`) | 0.54 | 0.55 | 1.64 |
| 32 bits, and upper halves when needed (kept) | 0.48 | 0.44 | 1.10 |

The bytes were expected to win, since they make the workers' totals cheap. But a hot pixel gives its page a
remainder, nearly every page has one, and every picture then reads nine bytes a bin. With 32 bits the upper
halves hardly ever exist. A run's totals are now also kept up to date like any sum, where they used to be copied
for each frame, and the shared running sum is gone.

## Sixteen bits, and one pass

With 12 viewers at 4 M events/s, changing sums was still 19% of the gateways' time, reducing them 22%, and the loops over a picture's cells 11%. A sliding sum was gone through twice for each frame, to add and to subtract.

Now each page of a sum is 16 bits wide until a count needs more, so a hot pixel widens only its own page. Changes wait until the sum is read, and are then made page by page in one pass. An addition and its
subtraction that both wait cancel out, so a sum that nobody reads costs nearly nothing. The loops over cells have lengths that the compiler makes vector code of.

| side by side, 6 s, at a load average of 35 to 45 | both gateways, cores |
| --- | --- |
| Before; after | 0.24; 0.18 |
| Before; after, and reading [only heads](own-gateways.md#bins-come-once) from the log | 0.23; 0.17 |
| After; the same, but loading the next page ahead and painting one sum's views in a row | 0.11; 0.11 |

The three parts were not measured apart. The last row's two changes were dropped: the loads only moved the misses to another function. Keeping sums in each view's own cells was estimated to gain 7% more, and was not built.
The instrument of 12 M pixels could not be measured, since the machine was too busy for its source to keep up. In that run's profile the run's totals took about 17% of a gateway, on one thread and before any painting.

## A viewer at its rate

Among twelve instruments the worst p99 from close to picture was about 560 ms. The guess was a starved painting thread. But `crystal` alone gave 334 and 543 ms, while its frames took 41 and 30.
The benchmark's viewers ask for 128 by 128 cells of each of its 20 banks, which is 3.3 MB/s, and a viewer gets 2. The page asks for at most 150,000 cells, and is not affected.

Skipping pictures should have cost 160 ms. But the next picture was painted as soon as one had gone, then waited for the allowance, and nothing woke the viewer when that was back.
Now a viewer rests on a timer, and asks only then, for the newest frame. Side by side, the p99 went from 543 to 176 ms.

## Python

The package polls for frames and fetches bins over HTTP, and has no WebSocket. Debian's `websockets` has
no blocking client, a cursor in the request makes a slow loop safe without a thread, and "every complete
window" is then the same request as "a past window". It takes all 1,049,576 bins of the reference
instrument at 10 Hz with 0.06 cores (`python/tests/frames_bench.py`). The cost is that a paused gateway
is noticed only after up to a second.
