# `wait_for_counts` took a run that had been stopped

**Found by** Independent test of the clients and the Kafka bridge, by a model.

**How it showed** While a silent bank kept run 1 `stopping`, the wait returned at once on its counts.

**Cause** [The first fix](wait-for-counts-returns-on-old-run.md) took the state's run, which is a stopping one
if there is no other.

**Fix** A stopping run is not current.

**Cost** Nothing.

**Test** `test_a_run_that_is_still_stopping_is_not_the_current_one` in `python/tests/test_waits.py`.
