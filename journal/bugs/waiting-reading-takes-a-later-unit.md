# A reading that waits for silent timing took a unit that was ordered meanwhile

**Found by.** Independent test of readings and edits, by a model.

**How it showed.** Timing was killed. A reading of 2.5 T was given to the library, and 2 s later the unit became mT. When timing returned, 2.5 was listed and in force as mT.
It is right if timing signs off.

**Cause.** The reading waits in the library, is stamped where timing stood, and is saved after the order. Only the time of saving was compared with the order's.

**Weighed, and not built.** Comparing the reading's own `time_ns`. A source may give any time there, so one whose clock is behind would lose right readings from `in_force`.

**Fix.** A library that follows timing says with each parcel how long its readings have waited, by its steady clock. Ingest stores that in the record's `given_age_ns`,
which only timing used. `in_force` and the export's units go by the time of saving less that wait. Stored records have no wait, and are judged as before.

**Cost.** A spool measures the wait by the wall clock, as it does for stamping. If that steps forward meanwhile, a reading from after a change can be left out of `in_force`.
The frame still lists the reading at its pulse, as it does when timing signs off.

**Test.** `test_a_waiting_reading_is_in_force_only_if_taken_after_a_new_unit`. It replaces one that gave the pulse and `time_ns` by hand, and so had no wait in the library.

**Replaced.** [Generations](../sensor-generations.md) took the place of this comparison, except for stored readings.
