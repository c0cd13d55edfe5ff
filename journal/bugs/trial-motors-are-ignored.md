# A reduction ignored what its parts said of motors

**Seen.** A sensor had logged a tilt of 90°, but was not described as a motor. Reducing the run with `drives = "chi"` among its parts gave a peak at (−2, 0, 2)
for the true (0, 2, 2), with no error. The recount did find it different. A narrower `tolerance` was ignored likewise.

**Cause.** A reduction took a motor's readings only where the frame called it lagging. That is a verdict on the description of the time, not on the trial one.

**Mend.** Each sensor that the order describes has its readings noted for every pulse.

**The same kind** is any change that is accepted, and that a motor then makes void or wrong.

| change | was | is |
| --- | --- | --- |
| `goniometer`, `set_band` or the incident energy, live or in a reduction, where a motor drives it | Accepted, with no effect. | Refused, unless it leaves that value as it was or gives the motor's own. |
| `position/SENSOR` in a reduction | Applied except in lagging windows, and the recount differed. | Refused. |
| A trial calibration of a bank on a motor | Accepted, though the instrument itself would refuse it. | Refused. |
| A replay of an export whose band followed a motor | Refused, even by the same instrument. | Played, as for a bank on a motor. |

A facility file is not held to the first rule, since it states only a first value.

**What was sound.** `test_together.py` moves all eight kinds of motor under a band, with periods, pauses, a gate, a queue, late events and kills. Live histograms and
reductions matched its own physics bin by bin on the first try.

**Tests.** `test_a_reduction_follows_motors_that_only_its_parts_describe` and `test_a_replay_of_a_file_reduces_to_the_same_counts`.

## A trial that equalled the first position

A band had to state its start, so repeating the description's own value meant "leave it to the motor". Somebody who wanted to try just that value got the motor's, with no word. The same went for an angle of the goniometer.
No rule can tell the two meanings apart, so each now has its own spelling: a trial leaves the start out, or gives `null` for the angle, and any number is refused.
The gateway does not know a past run's motors, so the reduction fills the values in, for each version of the run's description. A command still repeats the value, since its part becomes the description.

**Test.** `test_a_trial_band_leaves_its_start_to_the_motor_or_is_refused`.
