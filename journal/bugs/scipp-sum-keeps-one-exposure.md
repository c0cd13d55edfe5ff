# Two runs added in scipp kept one run's exposure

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

**scipp's functions** `sc.add`, `sc.reduce` and `sc.concat` run none of this package's code, and still kept one run's exposure.

| option | result |
| --- | --- |
| Add a call that returns a `DataGroup`, whose exposure is data | Right for those who use it, but the documented call stays wrong. Built, as `to_scipp_group`, since nothing else gives a sum's true exposure. |
| Take the coordinates away | Safe, and deletes the subclass. It breaks the manual's own example, and so nearly every script. |
| Keep the exposure on the Python object, and show it through `coords` | Chosen. scipp's C++ never sees it, so no function can carry it into a sum. Methods run on a shallow copy that has it. |

The earlier guess, that hiding the exposure must break every script, was wrong: scripts read it through `coords`, which is Python.

**Copies** A plain array that was built from those coordinates, or saved and loaded, had ordinary coordinates again, and no code of this package runs when such arrays are added.
Leaving the exposure out would lose it for every single run. Making charges differ in their last bits would make them wrong.
So whatever lists the coordinates now gets each amount as `original_NAME`, wrapped with a checksum of the counts. Two runs' differ, so `+` drops them.
`+=` keeps the first's, as does adding equal counts, and the name then says whose it is. A random mark was tried first, and made `assert_identical` fail on an array's own copy.

**Cost** A script that adds with `+=` and then reads the sum's exposure gets a `KeyError`. So does one that reads it from the result of
a function such as `sc.rebin`, or from a loaded array under its old name.

**Tests** `test_added_runs_do_not_keep_one_runs_exposure` in `python/tests/test_gaps.py`.
`test_runs_that_scipps_functions_add_do_not_keep_one_runs_exposure` was expected to fail until then.
`test_rebuilt_arrays_do_not_keep_one_runs_exposure` and `test_a_saved_array_has_its_exposure_and_a_sum_of_them_has_none` have the copies.
