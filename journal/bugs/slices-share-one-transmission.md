# A slice was divided by the whole run's transmission

Found by an independent test of curves and reductions, by a model. A sample of 20 /sr transmitted 0.9 when cold and 0.3 when warm. Its two slices read 30 and 10, and so did a filtered reduction.

## Cause

A cell's exposure was the run's incident spectrum, times the run's transmission, times the cell's share of the *incident* monitor's counts. Nothing in that knew that the cell's pulses had another transmission.

## Fix

Where a run gives its own transmission, the incident monitor is in both the flux and the ratio, and cancels. So the curve now leaves it out. It takes the spectrum of the monitor behind the sample, and the cell's share of *that*
monitor's counts, which every slice and reduction already has. The empty beam turns those into incident neutrons.

| option | verdict |
| --- | --- |
| Multiply each cell by its own transmission over the run's. | The same values, with a second divisor, a second doubt and a correlation to carry. |
| Accept monitors' histograms that are sliced like the detectors'. | Exact in wavelength too, but a new feature, and it would leave the plain recipe wrong. |
| Refuse. | The manual offers kinetic I(Q). |
| **Let the incident monitor cancel (taken).** | It removes a term. |

How the transmission depends on the wavelength is still that of all the histogram's pulses. A note says so, and a monitor that is reduced with the same filter makes it exact.

## Cost

Values of whole runs are unchanged. Under a band their errors are a little smaller, since the beam's doubt used to enter twice, once for each monitor. The test of the solvent took that doubt out twice, and failed with pulls of width 1.6 until it took it out once.
Its pulls are then the same as before, to two decimals.

Test: `test_each_slice_and_each_filter_has_its_own_transmission`.
