# A pixel that was masked for half a run had half its rate

**Found by** A trial as an instrument scientist, by a model.

**Cause** Its counts were of half the pulses, and were divided by the charge of all. The page greyed such pixels, but Python and CSV knew nothing of masks.

| option | verdict |
| --- | --- |
| Give each pixel its own charge | Exact for images only. A spectrum has already added pixels with different charges, and no divisor undoes that. It also needs a charge for each version of the mask in every run's summary, which must fit one entry. |
| No rate for the pixel, and leave spectra alone | A bank that is masked halfway would still halve its group's rate. |
| No rate for any cell that counts such a pixel | Chosen. It is the rule that sums over banks with different charges already have. |

The gateway names those cells in each download. At first it did not look the masks up if no event was masked, which was [wrong](part-time-mask-that-caught-nothing.md).
If they cannot be read, raw counts are still given, and rates are refused.

**Cost** After a hot pixel is masked in mid-run, its group has no rate over the whole run. A sum since the change has one.

**Test** `test_only_cells_with_a_partly_masked_pixel_lack_a_rate`.
