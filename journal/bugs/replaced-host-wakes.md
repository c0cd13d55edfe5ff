# A replaced host that wakes without rebooting ran doubles

**Found by.** An independent test of the operator's tools, by a model, along with [another bug](hung-host-keeps-its-node.md).

**How it showed.** All processes of a host are stopped, it is replaced by the runbook, and they go on again. They run as doubles of
their successors. In the 35 s watched, the roots changed places about every 4 s. `status` said by turns that nothing was wrong and that the new
log node had yet to rejoin, and never named the old host. One run in that time was exact.

**Cause.** `halvard up` asked whether it had been replaced only of the first answer that it got from each host, and not after a reload.
In a table by role, a host without disks never found out, since the places name only disks.

**Fix.** It weighs every answer. It ends its processes once a change that most hosts have made leaves it out, unless a change of its own is
still going round. A host without disks does so once the files of two others have dropped it.

**Cost.** The doubles run until the host has asked another, or two, which it does every 2 s. A host that is taken out of the file while it runs
now ends its processes too. The hosts' records list the file's hosts.

**Test.** `test_a_replaced_host_that_wakes_ends_its_processes`.
