# A run did not learn of a reading that came after its pulses were closed

**Found by.** It is what [stating the doubts](earlier-value-within-a-marked-range.md) left.

**How it showed.** A finished run said 300 K with no doubt, though a reading of 4 K for its first pulse had since been saved.

**Cause.** Only open pulses could be doubted.

**Fix.** The root knows since when frames have doubted each sensor. The rest of a marked reading's range takes the way of late events, to each run that it touches, and into the catalogue. A range with no earliest pulse reaches back to the reading before.
Pulses in which the sensor had no value get no doubt. The first version gave them one, and the test of the silence limit showed a sure mean being marked.

**What has no fix.** Those windows' frames were final before anything told them from a sensor's that was not read, and their gates have acted. Their slices stay as counted, and the run says which pulses are in doubt.

**What it left.** [Reductions](reduction-ignores-a-late-reading.md) and [automatic files](automatic-file-lacks-late-doubts.md) did not learn of the doubt, and [joined gaps](joined-gaps-hide-a-doubt.md) could hide it.

**Cost.** A window with such a reading costs one more commit and a look at the catalogue, unless its range lies within one unfinished run.

**Test.** `test_a_finished_run_learns_of_a_reading_that_comes_late` and `ASensor.IsDoubted*`.
