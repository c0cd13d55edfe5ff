# A quiet bank's unfilled index put its events in the last pulse

**Found by** Independent test of the changes to `replay`, by a model.

**How it showed** 500 events in 600 pulses, with an index of zeros, all went to the last pulse.

**Cause** [The check](unset-index-fills-first-pulse.md) applied only to more events than pulses.

**Fix** It applies to more than one event.

**Cost** A bank that truly had several events in its last pulse, and none before, is refused too.

**Test** `test_a_quiet_banks_index_of_zeros_is_refused` in `tests/nexus/test_pulse_reading.py`.
