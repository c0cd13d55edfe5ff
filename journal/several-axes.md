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
The three remedies were measured only together. At a quieter moment numpy reached 94, 51, 65 and 58, so twice its speed is not yet shown.

The third is kept. Its vectors give the same bits as the scalar rule, since no step is fused or approximated. The one exception is the logarithm
that places a value on its axis, and the edges decide wherever that is within a millionth of a bin. It is still several times slower than the
fold for one axis, and a calibration with DIFA or TZERO takes this path. An estimate in single
precision for that case has not been tried.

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
