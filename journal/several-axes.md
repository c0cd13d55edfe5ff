# Histograms with several axes

## The problem

Tried as their scientists would use it, a powder diffractometer, a small-angle instrument, a reflectometer and a spectrometer each needed their
physics written by hand. A histogram had one axis, of four quantities.

## The format

Counts stay one flat array, so pages, deltas, the tree and snapshots did not change. A histogram keeps its old field for the last axis, and
gains a list of those before it. To the gateway, further axes are further rows. A map adds those rows up over the groups and a third axis.

A table of groups is an axis, not a second way of grouping. It then needs no shape of its own, and works beside any other axis.

The order of axes is the user's, though a period outermost would touch fewer pages. Under a band one block holds events of two periods anyway.

## The fold

The fold for one axis estimates in single precision, with a proven bound on the error. That bound comes from the value being a pixel's
constant times the time. Energy transfer subtracts nearly equal times, and components of Q pass through 0, so each would need a proof of its own.
The new quantities apply the rule itself instead, in double precision.

One worker's 20,000 events, on one core of a busy machine, in M events/s (`fold_bench --benchmark_filter=reduce`):

| design | angle and d | qy and qx | Q and energy | h, k and l |
| --- | --- | --- | --- | --- |
| Each event by itself, dropping those off an axis before the next (`alternatives/fold/scalar-grid.cpp`) | 40 | 22 | 33 | 27 |
| Geometry gathered into columns once a block, the rule in vectors, NaN for an event that is off an axis | 71 | 73 | 80 | 70 |
| The same, gathering only the columns in use, each a cache line longer, and listing the bins in vectors | 168 | 90 | 107 | 102 |
| numpy just after that, from unpacked arrays, with no exact edges and no encoding | 64 | 39 | 51 | 41 |

The wrong guess was that divisions and square roots would be the cost. After the second design, numpy was as fast as the fold, and a profile gave the
arithmetic under a tenth of the time. Half went to copying geometry into eight columns 2,048 bytes apart, and to the scalar loops around the vectors.
The three remedies were measured only together. At a quieter moment numpy reached 94, 51, 65 and 58.

The third is kept. Its vectors give the same bits as the scalar rule, since no step is fused or approximated. The one exception is the logarithm
that places a value on its axis, and the edges decide wherever that is within a millionth of a bin. It is still several times slower than the
fold for one axis, and a calibration with DIFA or TZERO takes this path. An estimate in single
precision for that case has not been tried.

### Nearer to twice numpy

A second profile gave 35% to four scalar loops, each of which asked for every event whether its pixel's values had been worked out yet.
These are three rounds, taken in turn on one core of a machine with a load of 65. The peers' script is `tests/fold/peers_bench.py`. It gives them
every constant of a pixel beforehand, and counts their quickest batch, against the fold's mean.

| M events/s | unwrapped d | angle and d | qy and qx | Q and energy | h, k and l |
| --- | --- | --- | --- | --- | --- |
| The third design | 297, 362, 332 | 125, 182, 162 | 92, 103, 78 | 133, 121, 90 | 119, 88, 79 |
| Asking once for all the pixels between a block's least and greatest | 332, 445, 345 | 167, 216, 180 | 97, 125, 121 | 138, 152, 163 | 130, 136, 111 |
| The same, with ki − kf worked out once for all axes | 407, 471, 441 | 223, 215, 219 | 119, 106, 130 | 155, 158, 159 | 151, 156, 166 |
| numpy | 113, 124, 181 | 88, 91, 123 | 51, 52, 68 | 88, 76, 66 | 81, 64, 84 |
| scipp's `hist`, on numpy's values | 63, 58, 100 | 21, 25, 32 | 29, 24, 29 | 29, 28, 25 | 9, 10, 9 |
| The median over numpy's | 3.6 | 2.4 | 2.3 | 2.1 | 1.9 |

The last change touches only h, k and l, so its other columns show how large the noise is. A sensor's axis before a d-spacing keeps the fold for one axis, at 461 to 479.

A third profile of h, k and l gave 20% to copying geometry, 15% to finding bins and 5% to a start of 0 for every event. A pixel's place is now copied in one load and dealt out in vectors, the loop
over bins makes no call, and a plain histogram looks up no starts. They were measured only together, as the best of 12 short runs, in three rounds at a load of 50 to 60.

| M events/s | angle and d | qy and qx | Q and energy | h, k and l |
| --- | --- | --- | --- | --- |
| Before | 171, 232, 227 | 128, 110, 115 | 123, 162, 152 | 162, 108, 158 |
| After | 227, 195, 237 | 115, 140, 117 | 186, 185, 183 | 143, 179, 171 |
| numpy | 101, 97, 96 | 53, 66, 64 | 88, 82, 78 | 61, 63, 61 |
| The median over numpy's | 2.3 | 1.8 | 2.3 | 2.8 |

The gain is about 8% for h, k and l, which is within the noise: most of the better ratio is numpy having been slower than in the rounds above. By the same noise qy and qx fell below 2.
What is left is the rule's own divisions and square roots.

## Conventions

- **Gravity is a choice of the axis.** A key of the instrument would have changed what `q` means. It is on by default only for `qx`, `qy` and `qz`.
- **The scattering angle has its own series,** since `atan` differs between libraries in the last bit.
- **Mantid's calibrations are converted by a command,** and not read as a `difc_file`. Every worker would otherwise need HDF5, and a `.cal` file's
  offsets mean nothing without the geometry of their day. Its unused pixels must become a mask, which a table cannot do.
- **A histogram with a period axis refuses to be normalised.** A run keeps one charge for each source. Dividing each period by all of it is a mistake
  that other software has made.

## Checks

`tests/instrument/physics_test.cpp` holds the recount's code to values from scippneutron and a simulation of choppers.
`tests/fold/reduction_test.cpp` holds the fold to the recount, on every instruction set. `tests/e2e/test_reduction.py` runs the Python that the manual
prints, and compares every bin of a run in which processes die.
