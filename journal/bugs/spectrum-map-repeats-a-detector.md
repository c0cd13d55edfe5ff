# A spectrum map that repeated a detector piled counts into it

Filed as `inputs/spectrum-map-repeats-a-detector`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** Ids rounded to six digits put 34 pixels' counts into 4.

**Cause.** Only repeated spectra were looked for.

**Fix.** A repeated detector is refused with its line, by `draft` too.

**Cost.** None.

**Test.** `test_a_map_that_repeats_a_detector_is_refused`, in `tests/nexus/test_fit.py`.
