# `if_version` missed a planned rebin

Filed as `runs/planned-rebin-escapes-if-version`.

**Found by.** Independent test of runs, calibrations and counting, by a model.

**How it showed.** Two users read one state, and each planned a rebin for the same pulse with `if_version`.
Both were accepted, and the first's bins never existed.

**Cause.** The version was compared only with the settings in force.

**Fix.** An edit that would follow a planned change of that histogram must name the planned binning. One that
would come before a plan with `if_version` is refused.

**Cost.** None.

**Test.** `Commands.ThatEditAHistogramAreRefusedUnlessTheyNameItsPlannedBinning`.
