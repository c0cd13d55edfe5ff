# Pulses between two joined gaps got no doubt from a late reading

**Found by.** A reading of the code, by a model.

**How it showed.** In a unit test, a run had over 16 gaps of a sensor. A late reading of pulses between two of them left the run unchanged, though its slices had counted those pulses.

**Cause.** Pulses without a value get no doubt, and that was judged by the run's list of gaps, in which the nearest are joined.

**Fix.** A full list excuses nothing.

**Cost.** Such a run may list a doubt for pulses that had no value.

**Test.** `ALateReading.IsDoubtedBetweenGapsThatWereJoined`.
