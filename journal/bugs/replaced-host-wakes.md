# A replaced host that wakes without rebooting runs doubles (open)

**Found by.** An independent test of the operator's tools, by a model, along with [another bug](hung-host-keeps-its-node.md).

**How it shows.** All processes of a host are stopped, it is replaced by the runbook, and they go on again. They run as doubles of
their successors. In the 35 s watched, the roots changed places about every 4 s. `status` said by turns that nothing was wrong and that the new
log node had yet to rejoin, and never named the old host. One run in that time was exact.

**Cause** (by reading). `halvard up` asks whether it has been replaced only of the first answer that it gets from each host, and not after a reload.

**Tried.** Nothing. Restarting the old host's `halvard up` [ends the doubles](replaced-host-boots-first.md).

**Test.** `test_a_replaced_host_that_wakes_ends_its_processes_or_is_named`, which is expected to fail.
