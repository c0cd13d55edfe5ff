# An unset `event_index` put all events in the first pulse

Filed as `inputs/unset-index-fills-first-pulse`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** All 160 events were in one pulse, and escaped a pause.

**Cause.** Unset entries made empty pulses, however many events that gave to the one before. An index of 32
bits that had wrapped was taken as unset too.

**Fix.** The file is refused if that pulse would hold over twice as many as any other, or if the index is all
0. A wrapped index is unwrapped.

**Cost.** None.

**Test.** `test_an_index_of_32_bits_may_wrap`, in `tests/nexus/test_draft.py`, and
`test_an_index_that_was_not_filled_in_is_refused`, in `tests/nexus/test_pulse_reading.py`.
