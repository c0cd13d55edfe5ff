# EPICS and the scan table each divided by a rule of their own

**Found by** an independent test of scans and the EPICS bridge, by a model.

**How it showed.** A region was masked half way through a run, and `RATE:spot` read 5 for 10 with no alarm, while Python gave no rate.
A histogram was rebinned half way through a point, and the scan's table had half the counts beside the whole charge.

**Cause.** Both wanted one number from a picture, and each added up slices, charges and doubts for itself. The bridge did not know of masks, and the table did not know of rebinning. A halved rate had been fixed once before, in a third place.

**Fix.** The gateway gives a picture of one cell its `rate`: the value, its error and doubt, the seconds, charge and monitor counts behind it, or the reason why there is none.
The bridge and the table only copy it, and their own rules are gone. A scan also no longer downloads each point's whole histogram.

We considered NaN for the `counts` of a point that lacks some of its run. A motor lags at the start of most points of a rocking scan, so most would have had none.

**Cost.** With `histogram=`, the table's `seconds`, `charge_uah` and monitors are the histogram's and no longer the run's. A `within` that picks no bin is refused, where it gave 0.

**Tests.** `test_a_region_that_was_masked_for_a_part_of_a_run_has_no_rate_and_no_total` and `test_a_rebinned_point_of_a_scan_has_the_exposure_of_its_counts`.
`test_every_interface_gives_the_samples_rate_or_none` plays a known rate under seeded mixes of upsets.
