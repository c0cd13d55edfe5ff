# A change to a slice of a `to_scipp()` array could silently do nothing

**Found by** A lead from a review of recent changes, reproduced by a model.

**How it showed** `array["group", 0].data = ...`, or a mask or coordinate that was put on such a slice, changed nothing and raised
nothing. scipp's own arrays refuse those. `array["group", 0] = ...` and `*=` worked.

**Cause** The fix of [added runs' exposures](scipp-sum-keeps-one-exposure.md) wraps each result in a new array, which lost the slice's
read-only flags. The change went to the wrapper alone.

**Fix** The wrapper of a slice passes every change to scipp's own slice.

**Failed attempt** Giving scipp's slice the package's class. Python refuses, since their deallocators differ.

**Cost** None.

**Test** `test_a_change_to_a_slice_in_scipp_takes_effect_or_is_refused`.
