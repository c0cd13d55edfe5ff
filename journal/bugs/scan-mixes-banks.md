# A scan compared totals of different pixels

**Found by** two independent tests of growing an instrument, by models. Reading the fix for [a region's rate](clients-divide-by-their-own-rules.md) gave the case of the mask.

**How it showed.** A bank joined a source between two points, and `counts_per_uah` went from 1,000 to 1,500 for the same sample. The manual promises a refusal.
A mask that changed during a point likewise lowered the rate of all detectors, though a histogram's had none.

**Cause.** The table compared the names of sources, and with a histogram nothing. The page took its detectors from the present description. Neither knew of masks.

**Fix.** Both go by the banks of each run's own makeup, and a histogram's `rate` names the banks that it counts. Python refuses, and the page gives no rates.
For a run with masked events both ask for the mask of a histogram that spans the run. That costs one request for each such point, and a run without such a histogram has no rate.

**Tests.** `test_runs_of_other_banks_and_monitors_are_refused_what_they_cannot_have` and `test_a_scan_of_all_detectors_has_a_rate_only_under_one_mask`.
