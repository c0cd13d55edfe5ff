# Two runs added in scipp kept one run's exposure (open for scipp's functions)

**Found by** Independent test of the connectors and downloads, by a model.

**How it showed** `a.to_scipp() + b.to_scipp()` had both runs' counts. If their charges were equal, its
`proton_charge` was that of one, so the normalised sum was twice too high. `+=` kept the first's even if they differed.

**Cause** The exposure is in unaligned coordinates. scipp never adds coordinates: it drops those that differ,
and keeps those that are equal.

**Fix** `to_scipp` returns a subclass of `DataArray` whose `+` and `+=` drop the exposure, as `+` already did for unequal runs.
Its slices, and what its methods and operators return, are of that class too.

**On the way** Aligned coordinates would refuse unequal runs, break subtraction, which the manual offers, and
still keep equal ones. Taking the exposure out of the array breaks every released script that divides by it. Adding the exposures
would count twice in a script that adds them itself. scipp 26.3 takes even NaN values and variances for equal, so no mark
short of a wrong charge makes two runs' coordinates differ.

**What stays open** `sc.add`, `sc.reduce` and `sc.concat`, and sums of two arrays that such functions, a `Dataset` or a file returned.
They run none of this package's code.

**Cost** A script that adds with `+=` and then reads the sum's exposure gets a `KeyError`.

**Tests** `test_added_runs_do_not_keep_one_runs_exposure` in `python/tests/test_gaps.py`.
`test_runs_that_scipps_functions_add_do_not_keep_one_runs_exposure` is expected to fail.
