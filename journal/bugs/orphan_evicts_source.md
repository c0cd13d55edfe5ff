# A dead program's `halvard send` held its spool, or evicted its successor

Filed as `sources/orphan_evicts_source`.

**Found by.** An independent test of sources, by a model. Its scripts were `orphan_evicts_source` and
`spool_held_after_crash`.

**How it showed.** A script that was interrupted while joining later displaced its own rerun. After a crash in an
outage, the spool was "in use" for 30 s.

**Cause.** The child outlived its program, and went on joining or waiting for outcomes.

**Fix.** It ends once both its pipes are closed, if it has not joined, or as soon as its spool is written. Python
kills it if joining is interrupted. Opening a spool waits 2 s for its lock.

**Cost.** A spool that is really in use is refused after 2 s.

**Test.** `test_a_program_that_dies_leaves_nothing_to_hold_its_spool_or_to_join`, in `python/tests/test_readout.py`.
