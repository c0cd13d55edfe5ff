# A live curve with many slices copied its whole sum at every frame

**Found by.** An independent test of [the fix of sliced pictures](sliced-picture-stalls-all-pictures.md), by a model.

**How it showed.** Sixty live curves of a finished run cut another viewer from 9.3 pictures a second to under 5, though no curve was sent again.

**Cause.** That fix copies a sum, so that another thread can work out its divisors. The copy was made before the curve was known to have changed.

**Fix.** A curve is first gathered without such copies. Only one that is new, and needs them, is gathered again with them.

**Weighed.** Copying after the comparison, in one pass. A sum that was found lasts only until the next is asked for, and a curve may need dozens.

**Cost.** A changed curve with many slices reads its counts twice. One of a running run still copies its sum each time that it is sent.

**Test.** `test_an_unchanged_curve_costs_no_more_for_having_many_slices`. Three seconds of frames took the gateway 3.16 s of CPU without the fix, and 0.14 s with it.

**Also found.** That test first asked for a slice without pulses, and was told that "its banks were not live for the same beam". The refusal now names the lack of beam too.
