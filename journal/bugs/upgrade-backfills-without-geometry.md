# A run that spanned the upgrade was backfilled over pulses without geometry

**Found by.** Independent test of recent changes to edits and sensors, by a model.

**How it showed.** A bank got its place in mid-run under 8c0f843. After the upgrade, a wavelength backfill gave 3000
counts for 54 uAh, where 5400 were right.

**Cause.** A state of 8c0f843 does not say what the run's earlier descriptions lacked, and that was read as nothing.

**Fix.** With such a state and an edited description, the run is taken to have begun under the first description.

**Cost.** The timing stream's state gains a last field. In that one run, such a backfill is refused even if the
geometry came before the run. Geometry that the first description has, and that 8c0f843 removed and gave back, is
still not known to have been missing.

**Test.** `ANewTimingWriter.BackfillsNoPulsesThatAReleaseMayHaveTakenWithoutGeometry`.
