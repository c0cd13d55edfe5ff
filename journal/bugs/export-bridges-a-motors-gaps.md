# An export placed a bank while its motor had no reading

**Found by** Reading the code, in an independent test of the connectors, by a model.

**How it showed** A bank's transformation kept the last value through a gap, and began with the first later one. If that never changed, the bank seemed to stand still.

**Cause** `MotorLogs` passed over every point that had no value.

**Fix** Such a motor gets a log, which is NaN wherever it had no reading. A motor with no reading at all keeps the description's place, since
a file with no places would be of less use, and its own log in `DASlogs` shows the lack.

**Cost** A reader gets no positions for those times.

**Test** `test_an_export_tells_when_a_motors_place_was_not_known` in `tests/nexus/test_replayed_state.py`.
