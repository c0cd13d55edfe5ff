# A far incident monitor gave a wrong curve under a band with no end

**Found by.** An independent test of the fixes to curves, by a model.

**How it showed.** With pixels at 10 m and the monitor at 15 m, a flat sample read 0.93 in Q and down to 0.75 by wavelength, with no note. With `wavelength_end` it read 0.998, with a note.

**Cause.** An overlap of frames was seen only through the events that it puts out of the band. With no end, none is out: the slowest pass for the next pulse's fastest.

**Fix.** The data cannot tell how many do, so the curve says what is not known. It gets a note if the monitor is further away than a pixel, and its spectrum lasts to the end of its frame. A note by the geometry alone would have marked right curves of narrow bands too.

The first version looked at two bins. A second independent test, by a model, lost the note in 3 runs of 10 with 6,000 bins. It now looks at the last sixteenth, and `test_a_monitor_that_may_wrap_gets_its_note_though_most_of_its_bins_are_empty` fails without that.

**Test.** `test_a_far_monitor_gets_a_note_if_a_band_with_no_end_may_wrap_there`, which fails without the fix.

The same test of the fixes found that `rebin --high` or `--low` still split periods. The bins now follow such a range, as the range follows `--bins`. `test_a_rebin_splits_no_period` has the case.
