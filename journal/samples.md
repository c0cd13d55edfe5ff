# Playing real samples

## The problem

The generator's events only looked like a powder's. No reduction could be checked against a known answer, since nothing fixed their scale, and a small-angle
instrument or a reflectometer got silicon's peaks.

## Options

| option | why not |
| --- | --- |
| Trace each neutron | Under a tenth reach a pixel, and finding that pixel needs a search. |
| Draw a pixel and a wavelength, and reject | A Bragg line is 0.4% wide, and a form factor spans five decades. |
| Draw from a pool that is made once | Statistics stop improving, so errors cannot be checked. |
| **Triangles in time at each pixel, in one alias table** | Kept. |

A Bragg line is one triangle, and triangles that overlap by half make any smooth spectrum. So one loop plays all samples. There is a table for each lag, so that
a pulse's neutrons are not drawn again for each later pulse in which some arrive. The price is memory, over a kilobyte a pixel, and a resolution of a 32nd of the band.

The beam's current is scaled to give the rate that is asked for. A fixed current would make a direct beam many times as costly to play as its film.

## What the scripts find

From two million events of each sample:

| quantity | true | found |
| --- | --- | --- |
| Silicon's lattice constant at 281 K | 5.4314 Å | 5.4314 Å from each of three lines |
| The spheres' radius and I(0) | 60 Å, 50 /sr | 60.0 Å, 49.5 /sr |
| The film's thickness | 300 Å | 301 Å |
| The magnon at three Q | 10.00, 8.12, 6.00 meV | 9.99, 8.12, 6.00 meV |
| The temperature, by detailed balance | 100 K | 100 K |

A Guinier plot up to QR = 1.3 first gave 64.5 Å. Fitting the whole form factor to the same events gave the figure above.

## The examples at 40 M events/s

`halvard bench quiet` ran each for 8 s, with 16 workers on 8 nodes, 10 viewers and its data in memory. Other work kept the machine's load between 65 and 140, so
the waits mostly measure that. Every count was right.

| instrument | cluster's cores | fold, p50 ms | wait, p50 ms | wait, p99 ms |
| --- | --- | --- | --- | --- |
| The reference, twice | 2.15, 2.20 | 3.0, 3.0 | 29, 36 | 116, 88 |
| `diffractometer` | 2.04 | 10.1 | 53 | 327 |
| `sans` | 2.08 | 18.9 | 60 | 210 |
| `reflectometer` | 1.86 | 17.4 | 40 | 63 |
| `spectrometer` | 1.76 | 11.3 | 33 | 58 |

All hold the rate. That their p99 is within 20% of the reference's is not shown. With so few workers their folds alone would rule it out, and the reference's 200 were not tried.
