# NeXus in and out

## HDF5 is linked statically

A facility runs about 2,900 processes of the one program, and three of its commands need HDF5. Debian's
shared library brings libcurl and all that it needs. Medians of 200 starts of `halvard --version`, on a busy
machine:

| HDF5 | libraries loaded | CPU to start | private memory and page tables |
| --- | --- | --- | --- |
| none | 18 | 15.1 ms | 1,480 kB |
| **static** | 18 | 15.4 ms | 1,564 kB |
| shared | 46 | 23.9 ms | 2,280 kB |

By those figures, shared would cost a facility 2.3 GB and 26 CPU-seconds, and every restarted worker 9 ms. The static library
leaves out the driver that wants libcurl. We had planned a second program that `halvard export` would start,
and dropped it when static linking proved nearly free: one file is simpler to install and to upgrade. The
costs are that a fix to HDF5 needs a rebuild, and that a filter plugin loads a second copy of the library.
The Blosc plugin works so. Debian's LZF plugin loads with neither kind of linking.

It is the C interface, behind one small class, since the C++ one starts the library from static constructors.

A profile showed that a quarter of those 15 ms is spent in Highway's shared library as it loads.
Debian has no static one.

## Rejected events are kept apart

Vetoed events could stay in their banks, beside a log of vetoes. Then anyone who loads the file and
histograms it gets a wrong answer unless they know to filter, and scippnexus knows nothing of
vetoes. So banks hold only what the totals counted (and masked pixels, which NeXus has a field for), the
charge log is 0 in vetoed pulses, and the rest is under `rejected_events`, by source. Nothing is lost: a
replay of the file gives the same tallies, the same bins and the same datasets again.

## Export writes on one thread

We meant to read sources in parallel, and measured first. A run of 320 M events of the reference instrument
(2.6 GB) took 2.98, 3.43 and 4.98 s including the sync, at a load average of 65: 64 to 108 M events/s against
a goal of 40. Only 0.6 s of it is our own code. The rest is the kernel's copying and the disk, so threads
would add little. The file replayed at 30 M events/s, and gave equal totals.

Files that we had not tuned to then showed two gaps. A run with 8 events a pulse in each of 100 banks was read
in tiny pieces, one after another, so pieces are now sized by events and four are read ahead. And the file went
to the disk only at the end, in one flush that also holds up the log's syncs, so it is now written behind. On a
busy machine, one run each: 9 became 27 M events/s for the first, and 110 became 186 for 800 M events of the
reference instrument.

## Replay

One run each with `--fast`, on a busy machine, of made-up files in three facilities' manners:

| file | before | after | the limit now |
| --- | --- | --- | --- |
| 100 banks with 8 events a pulse each, gzip | 2.5 times real time | 42 times | The cluster's cost for each batch. |
| 8 banks mixed in one group, gzip | 11 M events/s | 22 to 24 | HDF5 inflates on one thread. |
| 4 M pixels in 4 banks, plain | 38 M events/s | 70 to 94 | Reading. |

Three things changed at once: a draft makes eight sources and not one for each bank, small pulses are read
ahead, and other threads sort and pack.

## Missing units

The one real file that we have states no units at all. Refusing it would be safe and useless; assuming
nanoseconds would put the whole run in the first 0.1 ms without a word. Units differ by a factor of 1,000,
so at most one of them makes the longest flight comparable to the pulse period. We take that one and say so,
or else stop and name the option.

"Comparable" was first a factor of 20 each way. A test with flights of 1,000 us at 20 Hz was then read as
1,000 ms. It is now from a tenth of a period to five, which leaves a wide band where we ask.

Times of flight are rounded down, not to the nearest nanosecond. Rounding to the nearest would move an event
at 9,999.9996 us across an edge at 10,000, where other software leaves it below.

## The SANS2D banks

The spectrum map has no bank names. The draft first called them `detector_1` and `detector_2` by their ids'
leading digit, and the published counts came out swapped: the bank known as `detector_1`, with 60,364 events,
has the ids from 2,100,000. numpy on the raw files agrees with our counts for each range of ids. The draft now
names a bank by its first id, and does not guess at the facility's names.
