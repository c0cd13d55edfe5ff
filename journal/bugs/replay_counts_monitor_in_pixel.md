# A group named `monitor_events` counted as a detector's

Filed as `connectors/replay_counts_monitor_in_pixel`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Its 30,000 events were all in pixel 1, and the monitor had none.

**Cause.** Names that end in `_events` were never taken for a monitor's, though the manual says that they are.

**Fix.** They are, unless an NXdetector has that name.

**Cost.** None.

**Test.** `test_events_that_are_named_for_a_monitor_are_in_no_pixel`, in `tests/nexus/test_fit.py`.
