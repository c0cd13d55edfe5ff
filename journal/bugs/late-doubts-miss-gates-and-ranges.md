# A late reading's doubt reached neither a gated run's histograms nor a range of pulses

**Found by.** An independent test of the fix for late readings, by a model.

**How it showed.** A run was gated on 3 to 5 K, and a late reading said 15 K for all of it. Its record listed the doubt, and so did its histogram by that sensor. Its other curves had no note, and `unguarded_pulses` stayed 0. A curve of the same pulses by `pulses=` had no note even by that sensor.

**Cause.** A sum names the sensors of its axes, filters and motors, but not its run's gates. And only a run's sum is looked up in the catalogue, where late doubts are kept.

**Fix.** `KnownDoubts` gathers the late doubts and the gates of every run that a sum touches, and knows which pulses those runs cover. Pictures, curves, CSV files and exports all ask it.
Nothing keeps late doubts of pulses outside runs, so a range that has such pulses and goes by a sensor says that it cannot tell.
`unguarded_pulses` stays as the frames had it. A run keeps no late values, so it cannot know whether they were in range, and lists those pulses as doubted.

**Cost.** A download of some pulses of finished runs waits for the catalogue, as that of a whole run does, unless those runs are at hand and no sensor bears on it.

**Test.** `test_a_gated_run_and_a_range_of_pulses_tell_of_a_late_reading` and `test_a_range_of_pulses_has_the_doubts_of_each_run_and_says_where_it_has_none` fail without the fix.
