# Tests interrupted a generator that still had a backlog

**Found by.** Repeated runs of the process tests on a machine whose disk stalled, by a model.

**How it showed.** In `test_a_node_that_restarts_gets_a_table_that_only_the_archive_still_has`, the generator was 31 s behind when it was interrupted. It said that it gave up, and exited with 1.

**Cause.** The test was wrong. An interrupted generator gives its backlog 5 s, so the test asserted something about speed. Pausing the log nodes for 12 s just before made it fail at will.

**Fix.** The harness's `wind_down` waits until the ledger is within 2 s of the present, and only then interrupts. Tests use it after faults and at high rates.

**Left.** A stall of 5 s that begins within those last moments still fails such a test.

**Cost.** Those tests no longer fail if a backlog takes over 5 s to be saved at their end. They allow 90 s.
