# A clean restart of the bridge took charge from a quiet bank

Filed as `connectors/clean_restart_invents_gap`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A bank with events in one pulse of 60 had 50 counts for 253 µAh instead of 300, and a gap of 47
pulses.

**Cause.** After its sign-off the source joined again, and sent events before its watermark first moved. It was then
live only from its first event.

**Fix.** A batch with a cursor that jumps to where the source stands says that it goes on from there.

**Cost.** None is known.

**Test.** `Liveness.AJumpToWhereItStandsGoesOnFromThereAfterASignOff`, in `tests/ingest/liveness_test.cpp`.
