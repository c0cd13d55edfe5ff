# An undated reading piled the following ones onto one time in an export

**Found by.** Independent test of the fixes to exports, by a model. Two of those fixes had brought it about between them.

**How it showed.** Timing's clock was 37 s ahead of a sensor's, and the sensor once said "not valid" without a time. The next 180 readings shared one time in the export.

**Cause.** The undated reading had its pulse's time, so the next ones seemed dated before it and were moved. The first that was not then pulled them all back to its own time.

**Fix.** If the two nearest dated readings agree on a lag of over a second, the undated one is given that lag too, and nothing is moved.

**Not chosen.** Keeping the moved ones at their pulses' times would redate every later reading of the run, as an earlier form did.

**On the way.** The first form left out an undated reading that a dated one of its own pulse replaces. The last check of the promises showed the same pile there.

**Cost.** None. With fewer than two dated readings, or ones that disagree, the earlier rule holds.

**Test.** `test_an_undated_reading_goes_by_the_clock_of_those_around_it`. Both cases fail without the fix, as does `test_so_does_one_that_a_dated_reading_of_its_pulse_replaces`.

**Replaced.** An undated reading from before the run did it again, so [one global choice](../readings-times-in-exports.md) took the place of these rules.
