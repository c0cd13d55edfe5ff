# One wrong pulse time moved half of a replay's readings

**Found by.** An independent test of the connectors, by a model.

**How it showed.** One pulse of an exported run was dated an hour ahead. The replay put all later readings in the pulse before it.

**Cause.** An export keeps the times that timing gave, and readings were placed by a binary search of them.

**Fix.** `PulseFinder` searches the longest series of times that never fall. Each other pulse takes the readings of its own time, and of the
time that its neighbours give it. One impossible time no longer discards all the others.

That was not enough where a clock that was set back gives two pulses one time. So an export now states each reading's pulse, and a replay goes by
that. Readings of skipped IDs within the run keep theirs too. Older exports do not say, so they are still placed by time, and the replay tells of the doubt.

**Cost.** 48 bytes a pulse while the file is opened, and as much while it is played. A `pulse_id` of 8 bytes a reading in each sensor's log.

**Test.** `test_wrong_pulse_times_move_no_readings`, `test_a_clock_that_is_set_back_a_little_moves_no_readings` and `test_readings_of_skipped_ids_keep_them`, in `tests/nexus/test_round_trip.py`.
