# A reading that waits for silent timing takes a unit that is ordered meanwhile (open)

**Found by.** Independent test of readings and edits, by a model.

**How it showed.** Timing was killed. A reading of 2.5 T was given to the library, and 2 s later the unit became mT. When timing returned, 2.5 was listed and in force as mT.
It is right if timing signs off.

**Cause.** The reading waits in the library, is stamped where timing stood, and is saved after the order. Only the time of saving is compared with the order's.

**Weighed, and not built.** Comparing the reading's own `time_ns`. A source may give any time there, so one whose clock is behind would lose right readings from `in_force`.
A fix needs the library to say how long each reading has waited, and ingest to store that. No fix was tried.

**Test.** `test_a_reading_that_is_saved_after_a_new_unit_but_was_taken_before_is_not_in_force`, which is expected to fail.
