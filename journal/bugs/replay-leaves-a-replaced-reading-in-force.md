# The replay of an export left a replaced reading in force

**Found by.** Independent test of the fixes to exports, by a model. It was new with the readings' `pulse_id`.

**How it showed.** One pulse had 111, dated an hour ahead, and then 300. The run ended with 300 in force, and its replay with 111.

**Cause.** A log is sorted by time, so the wild one came last. Replay had left such a reading out, but now kept it by its pulse, and nothing said which of the two was saved last.

**Fix.** In the export, a reading that is dated far ahead gives way to the next of its own pulse.

**On the way.** The first form took any reading over a second ahead of its pulse for the wild one. While timing stands, rightly dated ones are, and the last check of the promises showed one
reading from an hour back dragging twenty to its date. Now the one that is further from the pulse's time gives way. The case "wild in a stop" holds that.

**Cost.** The export loses that reading's wrong time.

**Test.** `test_a_reading_dated_far_ahead_does_not_outlast_the_next_of_its_pulse`, which fails without the fix.
