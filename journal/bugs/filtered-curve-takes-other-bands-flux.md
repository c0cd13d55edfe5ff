# A filtered curve was divided by the spectrum of other bands

Found by an independent test of curves and reductions, by a model. A motor moved the band in mid-run. The curve was refused with the advice to filter, and the filtered curve read 29, 27 and 21 /sr for 20.

## Cause

A monitor's spectrum was scaled to the cell's pulses without asking what the choppers had done in the monitor's own pulses.

## Fix

Unless two sums are live histograms of the same pulses, their bands are looked up and compared: the detectors' with the flux monitor's, and the two monitors' of a transmission with each other.
The comparison is of numbers, within the motor's tolerance. Comparing the parts' texts, as the notes do, would have refused a band that was set away and back.
It is a refusal, since the right spectrum is in no sum. The message says to reduce the monitor alike, and the test shows that this gives the right value.

Two neighbours of this were mended with it:

- **A monitor's histogram that does not cover the band.** The first idea was to compare its axis with the band. But a band without an end is far wider than what the choppers pass, and an instrument may have none.
  The monitor's own tallies tell instead: what it counted, less what is in its bins. Over a thousandth gets a note, and over a tenth is refused.
- **A transmission that was measured under another band.** That is right wherever both have neutrons. So there is a note only where the mean stands in for over a thousandth of the flux.

Tests: `test_a_spectrum_under_another_band_is_refused_until_it_is_reduced_alike` and `test_a_monitor_that_lacks_some_wavelengths_is_noted_or_refused`.
