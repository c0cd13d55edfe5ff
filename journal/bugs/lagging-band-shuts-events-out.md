# A lagging band shuts events out of images and of a run's counts

This is open.

**Seen.** A band has a `wavelength_end`, and a motor moves it as a run of 1 s begins. Until the description follows, the events are out of the old band. The image
and the run's `counts` lack them and keep their charge, so the rate read 0.7 for a true 1. The file has them among its rejected events. A `shift` can do the same,
since it changes the flight path. The loss is about 0.3 s of beam for each move, and shows as `out_of_band`. Histograms with an axis are right.

**Mended so far.** A reduced image had the same loss. It now places each pulse by its own readings.

| option for the rest | why not yet |
| --- | --- |
| The image waits for those motors, as other histograms do. | A dead motor would blank the picture that people fall back on. Counts in regions cannot wait, and the run's counts would still be low. |
| Refuse `wavelength_end` beside such a motor. | It is exact, but a small-angle instrument needs both. |
| Let the band's end put events off every axis, and not out of images and counts. | It is exact and simple, and probably the way on. It changes the bin rule, the recount and the export together. |

**Test.** `test_a_lagging_band_lowers_no_rate`.
