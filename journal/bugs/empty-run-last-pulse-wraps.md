# An empty run before the first pulse claimed every ID

Filed as `runs/empty-run-last-pulse-wraps`.

**Found by.** Independent test of runs, calibrations and counting, by a model.

**How it showed.** A run started and stopped before timing's first pulse was listed as pulses 0 to
9,007,199,254,740,991.

**Cause.** Its last pulse was its end less 1, which wraps at the start of an era.

**Fix.** It is its first pulse less 1, as in other empty runs, so here -1.

**Cost.** None.

**Test.** `test_a_run_that_is_stopped_before_any_pulse_holds_none` in `tests/e2e/test_backfills.py`.
