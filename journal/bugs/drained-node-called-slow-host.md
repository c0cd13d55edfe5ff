# The status called a drained node's host slow

Filed as `hosts/drained-node-called-slow-host`.

**Found by** Independent test of changes of hosts, by a model.

**How it showed** For as long as a node was drained in a run, the status blamed its host, so it was never
clean.

**Cause** Any node that answered and was stood in for counted as slow.

**Fix** A node that is draining does not count.

**Cost** None.

**Test** `SlowHosts.DoNotIncludeThatOfADrainedNode`.
