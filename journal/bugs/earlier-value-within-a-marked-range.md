# Frames and runs within a marked reading's range had the earlier value, with no mark

**Found by.** It is what [sensors' gaps](../sensor-gaps.md) left, and an independent check of the manual, by a model, pinned it.

**How it showed.** Beside the Kafka bridge, or with timing's clock 0.5 s behind, a reading is listed 30 pulses after it may have been taken. The frames between were complete, and stated the earlier value as if it were sure. So did a run that ended there.

**Cause.** Only the reading carried the mark. Windows were also closed by the latest pulse that a watermark could be in, so a reading could still come whose range began in a closed window.

**Fix.** Windows are closed by the earliest pulse. Each record names the sensors and the open pulses that its own readings, or those that still wait, may be of. Frames and runs list them as `sensor_doubts`, a run's summary of the sensor is `marked`, and an export has `doubted_pulses`.

| option | why not |
| --- | --- |
| List each reading in its own window, as the old test asked. | A timing program that is late and a clock that is behind send the same bytes at the same moments, and the reading's window differs. |
| A gap in place of a doubt. | A sensor that is read once a second beside the bridge would never have a value. |
| Windows wait until the reading is placed. | Every frame would be partial for as long as timing is late. |

**What stays.** A reading may come after its pulses were closed: from before its source joined, with a time that has passed, or with a range that its source states, as a replay does.
Their frames are final, and until then nothing told them from those of a sensor that was not read. A finished run could be amended, as for late events, but is not.
Gates, slices and `wait_for_reading` go by the values in force, and not by the doubts.

**Cost.** If timing's program is late or gives no times, sensors close a window up to one period later. Records, frames and runs have one more field.
Two tests of that latency gave each pulse as it began, by a wrong clock, and so asked for a window to close during its last pulse. They now give ended pulses by a right clock, under the same limits.
`Joins.ASensorClosesAWindowOnlyOnceItsLastPulseIsSurelyOver` bounds their former case.

**Test.** `Marks.ReachEveryWindowThatAReadingCanBeOf*`, `AReadingThatWaitsForLateTiming.HoldsNoWindowUp` and `test_a_run_that_ends_within_a_marked_readings_range_says_so`.
`test_a_finished_run_learns_of_a_reading_that_comes_late` pins what stays.
