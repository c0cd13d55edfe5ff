# Without beam, wait_for_reading took a reading that was stale when it came

**Found by.** A reading of the code, by a model.

**How it showed.** A sensor goes stale after 1 s. While timing skipped its IDs, a reading came 2 s late, and the wait returned with it.

**Cause.** The root judged a value's age only at a declared pulse. The wait took any reading in a window without pulses to be fresh.

**Fix.** A reading does not come into force if its mark, or the age that it was given with, is beyond `stale_after_s`. The wait takes a window without pulses only if the reading is still fresh at its last ID.

**Cost.** None.

**Test.** `ASensor.HasNoValueFromAReadingThatComesStaleWithoutBeam` and `test_no_wait_ends_on_a_reading_that_is_stale_when_it_is_listed_without_beam`.
