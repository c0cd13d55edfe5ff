# Pictures: painted on demand, one byte a cell, and clears that share a sum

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
  pictures a second. Now all of a histogram's clears lean on one running sum, and each keeps only its
  difference from it, which changes only when an older window is corrected. The 150 viewers went from
  1.86 and 1.90 cores to 1.36 (9.4 pictures a second).
- **Sizes.** Screens differ by a few pixels, but a cell is a whole number of bins. Pictures are therefore
  shared by their tiles, not by the size asked for. The 1.9 cores above already include this; before it,
  the only run was too starved to compare.
- **Not built:** keeping sums in each view's own cells. It would make spectra nearly free, but needs the
  full bins as well, for the next zoom.

1,000 such viewers cost 2.4 cores on two gateways, and get every summary but only 2.6 pictures a second:
one thread paints for each instrument. More gateways divide that work.

## Python

The package polls for frames and fetches bins over HTTP, and has no WebSocket. Debian's `websockets` has
no blocking client, a cursor in the request makes a slow loop safe without a thread, and "every complete
window" is then the same request as "a past window". It takes all 1,049,576 bins of the reference
instrument at 10 Hz with 0.06 cores (`python/tests/frames_bench.py`). The cost is that a paused gateway
is noticed only after up to a second.
