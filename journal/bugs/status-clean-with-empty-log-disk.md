# An empty log node said at first that it lacked nothing

Filed as `storage/status-clean-with-empty-log-disk`.

**Found by** Independent test of storage under faults, by a model.

**How it showed** A script replaced three log disks in turn, each after a clean status. That came 0.2 s after
each restart, with nothing on the disk.

**Cause** Holes were counted only up to a commit point that was two ticks old, and there was none yet.

**Fix** A node that starts reports a problem, and at least one missing entry, until etcd has listed the
streams and each stream's other nodes have said how far it goes. What they had committed by then counts at
once. `drain --host` also waits for a log node that does not answer, where it took the absent figure for zero.

**Cost** One more round trip for each stream at a start.

**Test** `RestartTest.AnEmptyDiskIsNotCleanUntilItIsFull`.
