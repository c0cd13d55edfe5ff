# A run that spanned the upgrade was backfilled over pulses without geometry

**Found by.** Independent test of recent changes to edits and sensors, by a model.

**How it showed.** A bank got its place in mid-run under 8c0f843. After the upgrade, a wavelength backfill gave 3000
counts for 54 uAh, where 5400 were right.

**Cause.** A state of 8c0f843 does not say what the run's earlier descriptions lacked, and that was read as nothing.

**Fix.** With such a state and an edited description, the run is taken to have begun under the first description.
That missed geometry which 8c0f843 removed and gave back. So after two edits or more, the run is taken to have lacked all geometry.

**Cost.** The timing stream's state gains a last field. In that one run, such a backfill is refused even if the
geometry came before the run.

**Test.** `ANewTimingWriter.BackfillsNoPulsesThatAReleaseMayHaveTakenWithoutGeometry` and
`BackfillsNoPulsesFromWhileAReleaseHadTakenABanksPlaceAway`.
