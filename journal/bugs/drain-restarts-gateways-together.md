# A drain restarts the gateways together (open)

**Found by.** Reading the code, during work on changes of hosts. Its test then showed it.

**How it shows.** Of three gateways on four hosts, one's host is drained. The other two were ended within 2 ms of each other, and for about
50 ms no gateway ran. The runbook says that they restart one at a time.

**Cause** (by reading). A gateway is replaced when the gateways' addresses change, and each host takes a drain's new places without waiting for its turn.

**Tried.** Nothing.

**Test.** `test_a_drain_restarts_the_gateways_that_stay_one_at_a_time`, which is expected to fail.
