# A curve in time of flight had no note of a bank that a motor had turned

**Found by.** An independent test of curves, by a model.

**How it showed.** Runs at 60° and 120° were added, and one Bragg line came out as two, with no note.

**Cause.** Only the motors that decide a histogram's bins were compared. An arm decides what its pixels see, whatever the axis.

**Fix.** Notes go by every motor that moves a counted bank, between runs and during one. Refusals still go by those that decide the bins.

**Test.** `test_a_motor_that_turns_a_counted_bank_gets_a_note_whatever_the_axis`.

**The same in a sum of some pulses.** A sum by `last`, `since` or `pulses` has no extremes of its sensors, and a position is recorded only once its motor rests. So such a curve had no note of an arm that was still moving.
We first thought that each window in a gateway would have to carry its readings. But a frame already says whether each motor was where the description has it, so a window now keeps only the names of those that were not.
Giving such sums extremes was rejected: a motor with no reading for a part of the sum would then have passed for one that stood still. It costs an empty set for each window.
`test_a_range_of_pulses_gets_the_note_of_a_sweeping_arm` fails without the fix.

**A false note.** An independent test of that fix, by a model, found that an arm with no stated `position` got the note for the pulses before its first position is recorded, though it never moved. Telling those apart needs the readings after all.
So a window now keeps the range of the values of each motor that is out of step, and that range has no bounds if a pulse had no reading. If the motor has had only one position, a complete sum so knows all its readings, and is judged as a run is.
`test_an_arm_that_has_only_been_read_for_the_first_time_gets_no_note` fails without the fix.
