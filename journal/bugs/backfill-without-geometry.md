# A backfill added the charge of pulses that it could not bin

Filed as `history/backfill-without-geometry`.

Also found as `backfill-before-geometry-normalised-wrongly`.

**Found by.** Independent tests of clients' histories and of runs, each by a model.

**How it showed.** A bank got its first calibration halfway through a run, and d-spacing was then added with a
backfill. The normalised sum was half of the true one, and complete.

**Cause.** Geometry was checked only from the order's pulse on. Earlier events fell outside the axis, and
their exposure was added.

**Fix.** Ingest notes which banks and monitors lacked geometry under the run's earlier descriptions, and
refuses such a backfill. One that was planned before its run was ordered becomes a plain addition, whose sum
states its own first pulse.

**Cost.** The timing stream's state gains a last field.

**Test.** `test_a_backfill_does_not_reach_back_to_pulses_without_geometry` in `tests/e2e/test_backfills.py`.
