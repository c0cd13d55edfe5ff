# An alarm with no new value left a replayed sensor valid

**Found by.** A lead of an independent test of the connectors, by a model.

**How it showed.** A sensor kept its value while its alarm was INVALID.

**Cause.** Alarms were only applied to the values that came during them.

**Fix.** The start of such an alarm is a reading with no value, and its end restores the value from before it.

**Cost.** None.

**Test.** `test_an_alarm_counts_without_a_new_value`, in `tests/nexus/test_fit.py`.
