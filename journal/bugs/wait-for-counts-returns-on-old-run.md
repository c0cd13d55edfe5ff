# `wait_for_counts` was not tied to a run

Filed as `clients/wait-for-counts-returns-on-old-run`.

**Found by** Two independent tests, by models: of the clients (`wait-for-counts-returns-on-old-run` and
`wait-for-counts-misses-reached-count`), and of the clients' record under faults
(`wait-for-counts-takes-the-last-run`).

**How it showed** It returned on a late correction of the run before, while the new run had no events. With
the beam off, it hung on a count that the run had already.

**Cause** It took the first frame after the call that had any run and enough events.

**Fix** It fixes its run first. It asks for the list of runs before the state, because only the list is
refused by a gateway that lags. If the count has been reached, it reads back to the frame that shows it. It
also notices a run that finishes short while no frames come.

**Cost** Two more requests at its start.

**Test** The first three tests of `python/tests/test_waits.py`.
