# A good spool of readings was refused for a slow wall clock

**Found by.** An independent test of sources and readings on a running cluster, by a model.

**How it showed.** A sensor's clock was 60 s behind. Its new spool took ten readings in an outage, and was then refused as outdated, with the advice to move it away.

**Cause.** The spool compared when it was last empty, by its own wall clock, with when the last reading was saved, by the ingest's.

**Fix.** It is refused only if one steady clock shows the saved reading to be later. Where none does, its readings are saved as `unplaced`. That mark now also holds for a source
that shares timing's clock or states its pulses, which only the wall clocks had kept from replacing a newer value.

**Cost.** An outdated spool on another machine is no longer refused. Its readings are saved, and the sensor has no value until its next one.

**Test.** `SpooledSensors.AreNotRefusedForAWallClockThatIsBehind`.
