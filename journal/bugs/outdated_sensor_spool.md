# An outdated spool's old reading came into force

Filed as `sources/outdated_sensor_spool`.

**Found by.** An independent test of sources, by a model.

**How it showed.** 4 K from a spool was saved after a later life's 300 K.

**Cause.** A life without the spool cleared its cursor only on a batch that reached past the watermark, which
unstamped readings never did.

**Fix.** It clears the cursor with its first batch. The standing also says when the last reading was saved, for a
spool that had sent nothing.

**Cost.** A field in the stream's state. That second check compares the clocks of two machines.

**Test.** `ASpoolOfReadings.IsRefusedAfterALifeWithoutIt`, in `tests/source/stamping_test.cpp`.
