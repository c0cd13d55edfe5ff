# One wrong pulse time moved half of a replay's readings

**Found by.** An independent test of the connectors, by a model.

**How it showed.** One pulse of an exported run was dated an hour ahead. The replay put all later readings in the pulse before it.

**Cause.** An export keeps the times that timing gave, and readings were placed by a binary search of them.

**Fix.** `PulseFinder` searches the longest series of times that never fall. Each other pulse takes the readings of its own time, and of the
time that its neighbours give it. One impossible time no longer discards all the others.

**Still open.** Where a clock that was set back gives two pulses one time, the file does not say whose a reading is, since its logs are sorted
by time. The replay says so. A fix needs each reading's pulse in the export, which was not tried.

**Cost.** 48 bytes a pulse while the file is opened.

**Test.** `test_wrong_pulse_times_move_no_readings`, and the open `test_a_clock_that_is_set_back_a_little_moves_no_readings`, in `tests/nexus/test_round_trip.py`.
