# A charge log that outlasted the run doubled its charge

Filed as `inputs/charge-after-the-end`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A run of 141 pulses had 281, and twice its charge.

**Cause.** The log's pulses were added as empty ones, and an `end_time` in whole seconds was ignored.

**Fix.** Such an end cuts the pulses that only the log has. With no start or end, those beyond the events are
kept only if the events have silences of that order.

**Cost.** A sparse file may lose under a second of empty pulses at its end, with their charge.

**Test.** `test_each_pulse_gets_its_own_charge_once`, in `tests/nexus/test_pulse_reading.py`.
