# A log of changes with short vetoes vetoed nearly the whole run

**Found by** Independent test of the changes to `replay`, by a model.

**How it showed** Nine entries for four vetoes of one pulse each left 20 counts of 2,384. It came with [the
fix for logs of changes](replay_period_log_of_changes.md).

**Cause** A log was taken to go pulse by pulse if most entries had a neighbour, and a veto's beginning and end
are neighbours.

**Fix** A log of vetoes or periods that covers under half the pulses, and in which no value repeats its
neighbour, is one of changes.

**Cost** Nothing.

**Test** `test_changes_may_last_one_pulse` in `tests/nexus/test_pulse_reading.py`.
