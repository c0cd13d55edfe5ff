# Readings that waited across a change of unit got the new unit

**Found by.** An independent test of spools and sensors on a running cluster, by a model.

**How it showed.** A thermometer read 293 K while it was cut off, and its unit was changed. 293 degC was then in force. Readings that stated K were refused.

**Cause.** Each batch that had not waited tells the ingest that later ones were taken under the present description. Only batches with readings said how long they had waited,
so the library's watermark ahead of them passed for new.

**Fix.** The ingest measures each batch's wait itself, from when it was taken and the meetings of the clocks. A batch without readings that no clock dates proves nothing.

**Weighed.** Having the library state every batch's wait. That would leave out the time on a stalled link or in a paused ingest, and the released libraries.

**Cost.** None.

**Test.** `SpooledSensors.KeepEachReadingsUnitAndEachDeathsGapThroughAStorm`.
