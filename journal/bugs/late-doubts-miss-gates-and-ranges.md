# A late reading's doubt reaches neither a gated run's histograms nor a range of pulses (open)

**Found by.** An independent test of the fix for late readings, by a model.

**How it showed.** A run was gated on 3 to 5 K, and a late reading said 15 K for all of it. Its record listed the doubt, and so did its histogram by that sensor. Its other curves had no note, and `unguarded_pulses` stayed 0. A curve of the same pulses by `pulses=` had no note even by that sensor.

**Cause.** A sum names the sensors of its axes, filters and motors, but not its run's gates. And only a run's sum is looked up in the catalogue, where late doubts are kept.

**Tried.** Nothing yet.

**Test.** `test_a_gated_run_and_a_range_of_pulses_tell_of_a_late_reading` is expected to fail.
