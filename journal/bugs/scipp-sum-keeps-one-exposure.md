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
A user who builds a plain array from those coordinates, or saves and loads one, has ordinary coordinates again.
No code of this package runs when such arrays are loaded or added, so that stays open, as `test_rebuilt_arrays_do_not_keep_one_runs_exposure`.
Leaving the exposure out of a saved array would lose it for every single run, where it is right. `to_scipp_group` survives both.

**Cost** A script that adds with `+=` and then reads the sum's exposure gets a `KeyError`. So does one that reads it from the result of
a function such as `sc.rebin`.

**Tests** `test_added_runs_do_not_keep_one_runs_exposure` in `python/tests/test_gaps.py`.
`test_runs_that_scipps_functions_add_do_not_keep_one_runs_exposure` was expected to fail until then.
