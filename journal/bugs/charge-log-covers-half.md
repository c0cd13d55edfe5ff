# Pulses that the charge log lacked counted with no charge

Filed as `inputs/charge-log-covers-half`.

**Found by.** An independent test of inputs that other software has misread, by a model. The sampled log was a
lead of a test of the connectors.

**How it showed.** With the log of half a run, normalised counts were doubled. A log sampled at 1 Hz gave a
sixtieth of the charge.

**Cause.** A pulse with no value had a charge of 0, and its events counted.

**Fix.** No source is live for such a pulse, so counts and charge cover the same ones. A log that only samples
the pulses is refused, as its values may be sums or single pulses'.

**Cost.** To count all events of such a file takes `--ignore-charge`.

**Test.** `test_counts_and_charge_cover_the_same_pulses` and `test_a_charge_that_is_only_sampled_is_refused`,
in `tests/nexus/test_pulse_reading.py`.
