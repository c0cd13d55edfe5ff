# Gates, slices and waits went by a value that their frame doubted

**Found by.** It is what [stating the doubts](earlier-value-within-a-marked-range.md) left.

**How it showed.** A reading of 15 K waited in a pipe for a whole run. The run said that its 4 K was in doubt. Yet all its events were in the slice of 4 K, a filter for 3 to 5 K passed them, and its gate called no pulse unguarded. A motor that had moved passed for being in place.

**Cause.** A doubt named pulses but no values, and nothing that uses a value looked at it.

**Fix.** Records and frames have the values of the readings that cause a doubt, as rivals. A pulse counts only where its value and all its rivals would put it. A window with rivals is never hidden as blank.

**Weighed.** To take every doubt for a gap needs no new field. But beside the Kafka bridge a sensor that is read once a second is nearly always in doubt, so its slices would be empty and its gate shut.

**Cost.** While a marked sensor crosses an edge, its doubted pulses are in no slice. Records with doubts, frames, commits and checkpoints have more fields. Frames that 6bf92923 stored have no rivals, and count as they did.

**What stays.** A reduction places a doubted pulse's events by its motor's value in force. The run's `sensor_doubts` names those pulses.

**Test.** `test_a_doubted_pulse_counts_only_where_either_value_would_put_it` and `test_a_doubt_counts_as_a_gap_unless_its_readings_are_in_the_band`.
