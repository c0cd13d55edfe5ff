# Readings' times in exports

## The problem

Frames order readings by pulse and then by saving. An NXlog can order them only by time, and a reading's stated time may be missing, by another clock, old or wild.
The export walked through the readings, and moved each that was out of order, or its predecessors. That misfired five times (`bugs/export-reorders-readings-of-one-pulse.md`,
`export-shifts-all-later-readings.md`, `export-hides-an-outage-by-timings-clock.md`, and twice in `undated-reading-piles-the-next-ones.md`).
The sixth was an undated reading from before the run, with a sensor's clock 37 s behind timing's: 185 of 225 readings were moved, and 186 shared one time.

All had one cause. A local rule compared a reading with a time that was itself a guess, so one odd point could move any number of good ones.

## The decision

`log_times` makes one global choice. Each point wishes for its stated time, or else for its pulse's, less the median lag of the sensor's clock. The longest series of wishes that never falls is granted,
and the others are fitted between. One odd point can then cost at most one other its time. The ingest's clock is no longer used at all.
If any stated time is not used, the log also has `stated_time`, so the file itself shows the guess and loses nothing.

| option | why not |
| --- | --- |
| Mend the one line that took the opening reading for a dated one. | It leaves the mechanism that failed six times. |
| Always use the pulse's time. | It is exact and simple, but it drops times within a pulse, and piles a standstill's readings on one instant. Released files have stated times. |
| Always use stated times, and sort. | The log's last value then differs from the frames', and an outage can vanish. |

## What failed on the way

- Over a whole log, the series piled up a third of the readings when timing's own clock was set back. Events have those times too, so each stretch of rising pulse times is now ordered alone.
- A value that is restated with its first time ties with the outage before it, and hid that. Such a time now counts as not stated.
- The property test found that with a lag of 0.5 s, two undated points outvote one sound reading. A pulse's time now gives way by up to a second to a stated time that agrees with its own pulse.

One old expectation changed: -90 s, no time, -80 s used to become -90, 0, 0 by the time of saving, and now keeps both stated times.

## Tests

`tests/nexus/log_times_test.cpp` and `tests/nexus/test_reading_order.py`.
