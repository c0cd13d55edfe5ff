# A replayed run began with the readings of the file before

**Found by.** An independent test of the connectors, by a model. The case was rebuilt from a short description.

**How it showed.** A sensor that a file had no early reading of kept the value from the last replay, in frames
and in the export.

**Cause.** A reading is in force until the next, and a replay sent only its own.

**Fix.** Just before its first pulse, a replay sets every sensor to the file's reading in force, or to no
value. An export leaves out a no-value from before its run.

**Cost.** The reading in force is in the first frame's `in_force`, and no longer among its `readings`.

**Test.** `test_a_run_has_no_readings_of_the_file_before`, in `tests/nexus/test_fit.py`.
