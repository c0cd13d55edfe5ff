# A late reading left no doubt if its sensor had changed since

**Found by.** Reading the code of [late readings](late-reading-leaves-no-doubt.md), by a model. The first test of it showed a sibling too.

**How it showed.** A run said 4 K with no doubt, though 15 K had since been saved for one of its pulses. In between, the sensor's unit had changed, or the sensor had been removed.

**Cause.** The root doubted only the sensor that it held under that name when the reading came.

**Fix.** It doubts the pulses in which the reading's own sensor had the name, by the description's list of former sensors. That also keeps a value in the new unit from becoming a rival in a run of the old one.

**Test.** `test_a_run_doubts_a_sensor_that_had_changed_before_its_late_reading_came`.
