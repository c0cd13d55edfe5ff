# A log of changes with one repeated value vetoed nearly the whole run

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** Five entries for 600 pulses, of which three in a row were vetoes, left 8 counts of 2,388.
8c0f843 played the file rightly.

**Cause** [The last fix](log-of-changes-vetoes-the-run.md) took a sparse log for one of changes only if no
value repeated its neighbour. One repeat made it a log of each pulse, and every pulse that it lacked was
vetoed.

**Fix** A sparse log is of each pulse only if most of its values that do not veto repeat the one before. That
is what such a log looks like when it ends early.

**On the way** Taking every sparse log for one of changes was weighed. It would count the pulses after a
logger had died as good.

**Cost** Nothing.

**Test** `test_a_log_of_changes_may_repeat_a_value` and
`test_a_log_of_each_pulse_that_ends_early_vouches_for_no_later_pulse`, in `tests/nexus/test_pulse_reading.py`.
The second passed before too.
