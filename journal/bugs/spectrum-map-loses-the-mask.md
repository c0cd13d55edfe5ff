# `--spectrum-map` dropped the file's mask

Filed as `inputs/spectrum-map-loses-the-mask`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A masked pixel had 1,000 counts.

**Cause.** The ids in `detector_number` were put through the map as spectra. `draft` wrote them unmapped among
spectrum numbers.

**Fix.** The map itself tells which of the two a detector lists. If it cannot, and that matters to the mask,
the replay stops.

**Cost.** None.

**Test.** `test_a_mask_holds_through_a_spectrum_map`, in `tests/nexus/test_fit.py`.
