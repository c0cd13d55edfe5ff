# After a suspension, a bridge's steady sensors stayed empty

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**How it showed** A bridge was paused beyond the silence limit between a step's pulses and its readings. It went on, and 77 K never came back.

**Cause** The source joined again without being told, and the bridge drops repeats.

**Fix** Each acknowledgement says how often the life has been suspended. The bridge then gives that source's values again, with their ages.

**On the way** Giving them again after every long step needs no help from the ingest. But the limit can be reloaded, so it would have to assume 1 s, and a busy machine would fill the frames with repeats.

**Cost** One more field in an acknowledgement, which older programs ignore. A bridge that is killed within the one step after it hears of it still leaves them empty until their next reading.

**Test** `Joins.ASourceOfSensorsLearnsOfItsSuspensionWithItsNextOutcome`, and `Readings.KeepTheirAgeWhenTheyAreFirstGivenAndGivenAgain`. No test joins the two with real processes, since the pause can only be raced for.
