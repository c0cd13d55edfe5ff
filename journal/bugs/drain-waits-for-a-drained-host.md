# A drain waited for a drained host that was off

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** One of five hosts was drained and switched off. The drain of a second said "log-0 is unreachable", without end.

**Cause.** A drain waited for every log node, since any might be the one that gets the copies.

**Fix.** It leaves out the processes of other drained hosts, which get none.

**Test.** `test_a_drain_does_not_wait_for_a_drained_host_that_is_off`.
