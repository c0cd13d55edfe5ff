# A file could still stop the last copies of saved events

**Found by** Leads from an independent test of changes to hosts, by a model, each then reproduced.

**How it showed** `reload` took a file that dropped a working host together with a paused one, two hosts whose
`up` was dead though their disks worked, two hosts whose drains had only begun, or a second host while the first
one's data was still being copied. `check --cluster` warned of none, nor of two working hosts.

**Cause** [The refusal](hosts-left-out-by-a-slip.md) asked each host's `up` whether it was marked as drained.
That says nothing of what its disks hold, and a host that did not answer counted as not needed.

**Fix** It asks the log nodes and archivers. A host that still serves is dropped only if no other dropped host
is needed, and no copying is under way since one left. `check --cluster` asks the same.

**On the way** A host that had made the change was recognised by its list of hosts, which in a table need not
change. The second host of a `reload --all` would then have been refused for the copying that the first began.
It is now recognised by its places, and all hosts are asked before a refusal.

**Cost** A dead host and a working one leave in two changes. Archivers report `archive_streams_filling`.
A host that is drained and does not answer still counts as finished.

**Test** `tests/cluster/test_dropped_hosts.py`.
