# A sparse file's minute became 0.67 s

Filed as `inputs/sparse-file-loses-its-seconds`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A file that listed one pulse in a hundred had 40 pulses for 3,600.

**Cause.** It showed no rhythm of its own, and then every step counted as one period.

**Fix.** Steps are counted in the instrument's period. `draft`, which has none to go by, says that it found no
steady rate.

**Cost.** None.

**Test.** `test_a_sparse_files_unlisted_pulses_take_time`, in `tests/nexus/test_pulse_reading.py`.
