# A long ISIS run lost a fifth of its seconds

Filed as `inputs/long-isis-run-loses-seconds`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** With four pulses of five, and times of single precision, a minute of the fourteenth hour
had 48 s.

**Cause.** The times were too coarse to show a steady rhythm, and then every step counted as one period.

**Fix.** Steps are counted in the instrument's period, allowing for the precision of the stored times.

**Cost.** Once times are coarser than half a period, after 36 hours at 50 Hz, the file is refused.

**Test.** `test_times_of_single_precision_serve_until_they_blur_pulses`, in
`tests/nexus/test_pulse_reading.py`.
