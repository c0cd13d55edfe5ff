# A reduction went by a value that its run already doubted

**Found by.** An independent test of [a run's late doubts](late-reading-leaves-no-doubt.md), by a model.

**How it showed.** A late reading said 15 K for a whole run, and the run listed the doubt. A reduction for 3 to 5 K that was ordered afterwards passed every pulse. The run's own slices had no mark either.

**Cause.** A reduction reads only its run's frames, and the reading is in a later one. That frame gave the doubted pulses no values, and left out those that frames had doubted for another reading.

**Fix.** The later frame states the reading as a rival. The run keeps, for each sensor, which entries of the frame stream told of such rivals. An order copies that from the run as its gateway shows it, and the reducer
reads those entries first. The result keeps the rivals, and a recount goes by them. If such an entry is lost, the doubted pulses may have had any value.
Live histograms and earlier reductions stay as counted, and say which of their pulses are doubted.

**Weighed, and not built.** Giving doubted pulses no value would take all the counts of a steady sensor whose readings are always late. Keeping values in the run's record would need them joined, which spoils a ramp's slices.
A root could add the doubts when it starts the reduction, but its catalogue may trail what the user has seen.

**What stays.** A reduction places events by a motor's value in force, and so lists that motor's late doubts. A sum over a range of pulses gives null for its doubts. A gate's `unguarded_pulses` do not grow.

**Cost.** A frame's gaps, a run's summary, an order and a result have further fields. Each window with a late reading of a finished run adds an entry to the catalogue, even if its pulses were doubted already.
A reduction reads those frames, and past 16 stretches also the frames between them.

**Test.** The first three in `tests/e2e/test_late_readings.py`, `ASensor.GetsALateRivalWhereFramesDoubtedItForAnotherValue` and `ALateReading.IsFoundFromItsRun*`.
