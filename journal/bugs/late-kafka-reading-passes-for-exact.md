# A late Kafka reading passed for exact

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**How it showed** A reading of pulse 91 was listed at 209 with no mark, and the run's mean was 138 K for 187.5.

**Cause** Every reading got the pulse that was being numbered, and none a placement.

**Fix** A new value, an `INVALID` alarm or a disconnection that belongs to an earlier pulse is marked `late` with that pulse, and is reported and noted in the run.

**On the way** A value that only comes back is not marked. A reconnection is dated by the value's last change, so every steady sensor would have been.

**Cost** The mean is still 138 K, but is now `marked`: closed windows are not opened again. Remembered pulses are an eighth of a period coarse, so a range may have two.

**Test** `Readings.ThatComeAfterTheirPulsesAreMarkedAndReported`.
