# Two runs added in scipp keep one run's exposure (open)

**Found by** Independent test of the connectors and downloads, by a model.

**How it showed** `a.to_scipp() + b.to_scipp()` has both runs' counts. If their charges are equal, its
`proton_charge` is that of one, so the normalised sum is twice too high.

**Cause** The exposure is in unaligned coordinates. scipp never adds coordinates: it drops those that differ,
and keeps those that are equal.

**Fix** None. The manual says to add exposures oneself.

**On the way** Aligned coordinates would refuse unequal runs, break subtraction, which the manual offers, and
still keep equal ones. Taking the exposure out of the array breaks every released script that divides by it. A
subclass does not survive scipp's operators.

**Cost** Nothing.

**Test** `test_added_runs_do_not_keep_one_runs_exposure` in `python/tests/test_gaps.py`, which is expected to
fail.
