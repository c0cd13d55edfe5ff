# A Kafka bridge's failed start took steady sensors' values for good

**Found by** Independent test of the bridges' fixes, by a model.

**How it showed** After a clean stop, a bridge failed on a mistyped topic. Under the next one, 77 K had no value to the end.

**Cause** A life that dies before it has given a cursor cannot be resumed, so the next begins with a gap. A source of sensors gave none before its first step, and the bridge drops repeats.

**Fix** It gives its cursor back as soon as it has joined. If it is killed in that instant, the ingest tells the next life that the values are gone, as after a suspension, and the bridge gives them again.

**On the way** The first test passed without the fix. A life whose first batch closes a single pulse has no gap, so the test now has a backlog.

**Cost** One more batch for each source of sensors at a start.

**Test** `test_a_start_that_is_interrupted_costs_no_sensor_its_value`, and `Joins.ASourceOfSensorsLearnsThatItsPredecessorsDeathEndsTheirValues`.
