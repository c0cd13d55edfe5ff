# A drain restarted the gateways together

**Found by.** Reading the code, during work on changes of hosts. Its test then showed it.

**How it showed.** Of three gateways on four hosts, one's host is drained. The other two were ended within 2 ms of each other, and for about
50 ms no gateway ran. The runbook said that they restart one at a time.

**Cause.** A gateway was replaced when any gateway's address changed, and each host takes a drain's new places without waiting for its turn.

**Fix.** A gateway follows the others' addresses while it runs: in its answers, in the origins that it accepts, and in the page's policy.

**Cost.** It looks at the time of `client.toml` four times a second.

**Test.** `test_the_gateways_that_stay_follow_a_drain_without_a_restart`.
