# `--ignore-masks` did not count pulses with `veto_bits`

**Found by.** A lead of an independent test of inputs, by a model.

**How it showed.** 80 of 160 events counted.

**Cause.** The bits were passed on, and the instrument's veto mask applied to them.

**Fix.** With that option, they are cleared.

**Cost.** None.

**Test.** `test_ignoring_masks_ignores_veto_bits_too`, in `tests/nexus/test_pulse_reading.py`.
