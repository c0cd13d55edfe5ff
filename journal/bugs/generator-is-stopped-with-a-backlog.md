# Tests interrupted a generator that still had a backlog

**Found by.** Repeated runs of the process tests on a machine whose disk stalled, by a model.

**How it showed.** In `test_a_node_that_restarts_gets_a_table_that_only_the_archive_still_has`, the generator was 31 s behind when it was interrupted. It said that it gave up, and exited with 1.

**Cause.** The test was wrong. An interrupted generator gives its backlog 5 s, so the test asserted something about speed. Pausing the log nodes for 12 s just before made it fail at will.

**Fix.** The harness's `wind_down` waits until the ledger is within 2 s of the present, and only then interrupts. That test uses it before its fault, and one other had the same wait already.

**Undone.** Six more tests used it after their faults. A model that checked the change found them weaker, since they allowed a backlog 90 s instead of 5. None had failed for this cause.

**Left.** A stall of 5 s that begins within those last moments still fails such a test.

**Cost.** That test's set-up allows its backlog 90 s. The others can still fail if a disk stalls at their end.
