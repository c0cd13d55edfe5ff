# Cuts, vectors and images

**Problem.** A spectrometer's usual view, (H, L, E) at K near 0, needs four quantities, and a histogram has three axes. No axis went along (H, H, 0). An image within a range of wavelength came as groups in place of x and y, and could not be divided by the open beam.

## A cut is an axis with one bin and no dimension

| option, by reasoning | why not |
| --- | --- |
| A fourth and fifth axis | Tiles, maps, files and the page all count on three, and users would get dimensions of length 1. |
| A filter of its own, before the fold | It would be a second statement of every quantity's formula, in the fold, the recount and the divisor. |
| **A list of axes that add nothing to the bin** | Chosen. The kernel that gives an axis its values gives a cut's too, in the fold and in `incident`'s divisor. Geometry, motors and refusals go by axes and cuts together. |

A cut does not go through an axis's binning, though. With an open end its one bin is infinitely wide, so every value would lie near an edge and take the slow path, and the divisor's places, which count in bins, would lose all their digits. Both compare the values themselves.

A cut of the pixel alone, such as `row` or `two_theta`, goes into the table that each pixel has already, and costs an event nothing more. The detector image with a cut takes the general kernel, with its pixel's bin as the start.

A cut of the pulse is refused. It changes the exposure, which only an axis's ledger keeps, and an axis with one bin does that already.

## What a vector means

Other programs take three vectors as a basis, and invert it. Then an axis's values would depend on the other axes and cuts, and a histogram with one vector would have no meaning. Here each vector stands alone: Q is projected onto it at right angles, in the lattice's own metric.
The two agree whenever the vectors are at right angles in reciprocal space. A dot product of the indices would have been simpler, but differs from both in a hexagonal lattice.

The vector sits on `h`, `k`, `l` or a component in the laboratory, and not on a new quantity. So axes keep distinct names in files, and `where` can be a table by name.

## Found on the way

A source of release 0.4.0 refused a `client.toml` whose histograms had `where`, though I had set them apart among the newer keys. That release puts back whatever stands there under `instrument NAME`. So the emission delay and the two keys of the pulses' clock had not been hidden from it either.
All are now under a name that it does not know. I saw it only because I ran the released program against the new cluster.
With a token's file it now sends. With a host's own file it is refused, since its description then differs from the hosts'.

## Cost

One folder's CPU time, for a window of 500,000 random events on 65,536 pixels. Each has the detector image beside it, and was timed three times in turn:

| histogram | ns for each event |
| --- | --- |
| d-spacing in 8 groups, as in the reference | 2.7 to 2.9 |
| l by h, 300 × 300 | 9.4 to 10.3 |
| The same with a vector on h, and a cut along another | 8.9 to 10.8 |
| Row by column, within a range of wavelength | 5.2 to 6.1 |

So a cut and a vector add nothing that shows to a map, since its axes share their Q and fewer events are left to count. The map itself costs over three times the reference.
The frames' 99th percentile at 40 M events/s was not measured, as the machine's load was over 100 throughout.

**Tests.** `tests/e2e/test_cuts.py` compares with the documented rule in numpy, and `AnEvenScatterer.IsLevelAlongAnyVectorAndWithinAnyCuts` checks the divisor.
