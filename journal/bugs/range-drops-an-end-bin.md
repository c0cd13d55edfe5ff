# Rounding made a range drop the bin at its end

**Found by.** A lead from an independent test of scientific answers, by a model.

**How it showed.** With ten bins from 0 to 1, `scan(within=(0.15, 0.15))` found no bin. A preset's range was compared in the same way.

**Cause.** The centre was worked out as 0.15000000000000002, and compared exactly.

**Fix.** Both allow a millionth of the bin's width.

**Test.** `test_a_range_has_the_bins_whose_centres_are_its_ends` and `BinRange.HasTheBinWhoseCentreIsWrittenAsBothEnds`.
