# Reduced curves

A pattern less its can over vanadium, I(Q), I(Qx, Qy) and a reflectivity looked like four features. They are one formula,
scale × (S − f B) / (R − RB), in which each term is counts over an exposure. They differ only in what the exposure is.

## Where it is worked out

| option | why not |
| --- | --- |
| Weighted events in the fold | Bins would be floats, so no longer exact, and the audit and the recount could not check them. A new background would need the events again. |
| In each client | The page, Python and the command line would have three copies of the errors' arithmetic. The page would need the geometry. |
| A recipe stored in the instrument's settings | It would need an order, a right and a format. Two people want different backgrounds at once. |
| **A view of the gateway** | Chosen. It is a function of sums that any gateway can make, so it has no state to lose, and is live because views are. A link keeps the recipe. |

## Errors

Adding variances cell by cell is wrong when cells share a divisor. 100 pixels of 100 counts over a monitor of 100 sum to 100 ± 10.05,
and independent variances give ± 1.4. scipp refuses that broadcast, and Mantid makes it.
So counts and exposures are summed before any division, and a value carries its derivative by each count that it came from. That also gets
these right: one can under both sample and vanadium, an incident monitor that is in both the flux and the transmission, and an asymmetry.

The covariance between cells is not given. A caller who wants a sum asks for fewer cells.

## Solid angle

The exposure of a bin of Q needs every pixel at every wavelength. It is worked out once for a geometry, a mask and a set of cells, as a table by cell and bin of
wavelength, with the fold's own axis kernels. So gravity and calibrations cannot differ between the counts and their divisor. A frame then costs one
product of that table with the monitor's spectrum.

A bin of wavelength is spread over the cells that it crosses. Putting it all at its centre, as is usual, aliases when cells are narrower than it.

## Refusals

A vanadium pixel that is masked in one run only makes the ratio wrong with no sign of it: 1.2 for 0.8 in the test. The gateway has only sums over pixels, so it cannot mend that.
It refuses, and a [reduction](reducing-again.md) makes the runs alike. Another geometry gets only a note, since a direct beam is often measured with the arm elsewhere.

## Motors

The first version took a run's geometry from its description. But a motor's position is recorded only some windows after it comes to rest. So "move, then count" was
refused, and a reduction, which places each pulse by its own reading, was silently divided by the solid angle of another place.
Now the extremes of the motor's readings over the good pulses decide. A run has those anyway, and a reduction keeps its own.

## Checks

I(Q) equals that of esssans for the same counts. The generator's solvent comes out flat at its 0.05 /sr, with pulls of width 1.
orsopy validates the ORSO file, and sasdata reads both kinds of NXcanSAS. No GSAS has read the FXYE file.
From the command line on a busy machine, the first I(Q) of `examples/sans.toml` took 256 ms, and the next 34 ms.

## Left out

Absorption, multiple scattering, smoothing vanadium, fitted transmissions, resolution and stitching angles. Each needs a model of the sample or a fit, which the programs that read these files have.

## Later changes

[Dividing by few counts](dividing-by-few-counts.md), [the sizes of pixels](sizes-of-pixels.md) and [the placing of a divisor](bugs/divisor-binned-apart-from-its-counts.md) each corrected a part of the above.

**A background of other pixels** was refused, though a strip beside the beam is how every reflectometer takes it. It is now scaled by the numbers of unmasked pixels. Leaving that to `background_scale` would be wrong after any change of the mask.
It stays refused on an axis that goes by direction, since the strip's Qz is not the peak's.

**A wholly masked group** was 0 ± 0, like any empty cell. That is its true count, and sums over groups need it, so it keeps that value and gets a note.

**The last cell of an I(Q) was 30% low.** It has only the shortest wavelengths, which are one end of a bin of the monitor, and the spectrum rose steeply there but was taken to be even. For a cell with the first half of a bin, by numpy:

| spectrum, bin of 0.25 Å | even | with a slope |
| --- | --- | --- |
| A cold Maxwellian at 2 Å | −17.6% | −1.4% |
| A ramp from the bin's edge | −50% | −20% |
| A chopper's edge, 0.08 Å soft | −48% | −22% |

So the acceptance also keeps each weight's first moment, which takes half as much memory again, and a bin has the limited mean of the slopes to its neighbours. Half the difference of those two goes into the error, since no coarse histogram can tell where in a bin an edge is.
An edge in the very middle of a bin looks like a ramp, and is still missed.
