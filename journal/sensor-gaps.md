# Sensors have gaps

## The problem

Two model-written scripts showed it. A motor's forwarder was killed, the motor went from 10 to 20 degrees, and a point was counted: its file said 10, and its record listed nothing.
A thermometer's program died and was closed by an operator: every later run had its last temperature, with no age.

## The decision

A source of sensors has the `Liveness` of a detector, so crashes, cursors, declared losses and orders mean the same for both. Two things differ, because a reading outlasts its pulse.

- A sign-off leaves no gap. One-shot programs set a value and leave, and most runs have sensors that nobody reads.
- A gap that holds no pulse must still end values. If a program dies and returns while timing stands, the motor may have moved though no pulse was skipped. `Record::interrupted_at` orders that among the readings of one pulse.

The root decides once what is in force (`frame_readings.cpp`), and stores each sensor's gaps in the frame. The run's record, the export, Python's waits and the page all read those, and none judges again.

| option | why not |
| --- | --- |
| Ingest writes an invalid reading for each sensor at a break. | Every reader would have worked unchanged, but frames would list readings that nobody sent, against promise 2. |
| The old value comes back when the source does. | That is the bug: nobody knows what happened meanwhile. |
| A restart of timing keeps the values of a source that was connected. | The restart ends that program's life, and it may never come back. Ingest also cannot tell it from one that died a moment before. |
| Of over 16 gaps, a record drops the shortest, as for detectors. | A detector's record also has its live charge, but a sensor's has nothing else. Joining the nearest gaps can only overstate. |

## Ages

Pulse IDs cannot give an age, since they stand still without beam and leap at a jump. A sensor's own time may be by any clock, or be that of a setpoint's last change a month ago.
So an age goes by the pulses' times. Another clock is used only within a standstill, and is clamped to it. Adding up only the forward steps of timing's clock was weighed, but one
wild time would then have added to every age for good. A plain difference is wrong only for that pulse, though it does make readings with a limit stale.

## On the way

- The page took every gap of a source without events for one of timing, and so did `replay` for every `not_live_pulses`. The second is in released programs, so a sensor's pulses have another name in files.
- The first form began an export's log with a NaN if the sensor had lost its value before the run. Thirteen old tests of replays expected no entry there, as users' scripts may, so it was taken out.
- The storms' judge demanded a value after an operator's close. It now learns of each close from the player's own standing, and demands that there be none.
- Commits used to hold each reading twice, in the frame and in the cover. The cover now has only each sensor's last.
- In 14da856 a written-off stretch of a sensor's stream left its old value in force. It now ends it.

## What is left

A marked reading is listed where it comes into force. A run that ends within its range has the earlier value, and [says that it may be outdated](bugs/earlier-value-within-a-marked-range.md).

## Tests

`tests/e2e/test_sensor_gaps.py`, and `tests/root/composer_readings_test.cpp`.
