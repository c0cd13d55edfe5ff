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

**What it left** is mended too: [what goes by a doubted value](doubted-value-is-used.md), and [readings that come after their pulses were closed](late-reading-leaves-no-doubt.md).

**Cost.** If timing's program is late or gives no times, sensors close a window up to one period later. Records, frames and runs have one more field.
Two tests of that latency gave each pulse as it began, by a wrong clock, and so asked for a window to close during its last pulse. They now give ended pulses by a right clock, under the same limits.
A model that had not changed them found the change needed, since a window that closes during its last pulse misses that pulse's readings. But the former input had lost its checks of failover and of every window's latency.
`SilentSensor.LeavesAPausedIngestThoughPulsesAreGivenAsTheyBegin` and `Joins.ASlowSensorClosesEachWindowOneRoundTripAfterItsLastPulse` have it again, and allow the same 5 ms from the last pulse's end.
That model also found the first option above impossible. The tests that replaced it now require each reading's value among the rivals of every pulse that it had outdated.

**Test.** `Marks.ReachEveryWindowThatAReadingCanBeOf*`, `AReadingThatWaitsForLateTiming.HoldsNoWindowUp` and `test_a_run_that_ends_within_a_marked_readings_range_says_so`.
