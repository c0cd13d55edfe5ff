# The test of a moving band let it rest

**Found by.** A model that ran the process tests again. `test_a_bands_move_widens_a_doubt_by_no_more_than_the_manual_allows` failed once, with a doubt of 13 pulses where it usually has 10.

**Cause.** The test's band must never rest. It alternated with each pulse, but the root judges a rest by each window's last reading, which was always the same. So the description sometimes followed within the run: in 3 runs of 48.

**Wrong guess.** The doubt passed its bound only by rounding, so an allowance for that seemed enough. It would have left the race.

**Fix.** The band now rises steadily over the same range, by more than its tolerance in each window. The bounds are unchanged.
