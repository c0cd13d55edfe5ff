# A band's edge within a monitor's bin doubled I(Q) there

**Found by.** An independent test of curves, by a model.

**How it showed.** With `incident`, a flat sample of 200 /sr had 407 in its lowest cell. The band ended halfway through a bin of the monitor.

**Cause.** The pixels took only the part of that bin which is in the band. But an unwrapped monitor has only that part's neutrons already, so the part was taken twice.

**Fix.** A bin's neutrons are spread over the part of it that the incident monitor counts. One function gives those wavelengths for a pixel and for a monitor.

**Test.** `test_a_band_that_ends_within_a_bin_of_the_monitor_leaves_a_flat_sample_flat`.
