# The first log disk to start chose the history for an emptied etcd

Filed as `storage/emptied-etcd-forks-the-log`.

**Found by** Independent tests of storage (`emptied-etcd-forks-the-log`,
`emptied-etcd-excludes-the-good-logs`) and of restores (`undone-log-disk-wins`), by models.

**How it showed** After the runbook's recovery of etcd, three nodes that a stream had left started first, and
a writer sealed it 3 M events short. With three nodes, a stale one that started first had the two good ones
excluded. A disk from a history that a restore had undone outvoted two good ones.

**Cause** A stream that etcd did not know passed the check of a disk. The node then put its chain back, and
every later disk was judged by that.

**Fix** A node with a chain that etcd lacks does not start. It asks every log node what its disk knows, and
answers the same question, until all have spoken. All then come to one verdict: disks that conflict with more
others than their opponents do are left out, and the newest chain of the rest is put back. The usual check
follows. A tie waits for an operator.

Two disks conflict if one contradicts the other. At first they also did if the newer chain listed the other node
as a member, and no other disk had a segment or a boot in common with it, lest an undone future pass for a
continuation as soon as its early segments were archived.

A node with no chain at all waits in the same way while etcd has none. The first version let it start, and a
review found that two such nodes, on new disks or among many, let a writer begin each stream afresh. The full
disks were then excluded.

**On the way** Stopping only the repair from putting chains back would not do, since a takeover does it too
after two answers. Holding the node back stops both. A quorum's word is not enough either, as the stream may
have moved to three other nodes.

At first one member with no segment in common was enough for a conflict. The simulation, once it emptied etcd,
stalled on that in 20 of 2,500 seeds. In another, an old disk and a member that had just died outvoted the only
good disk, and three entries were lost. The rest of that kind is in `old-disks-outvote-the-last-entries`.

**Cost** After etcd is emptied no log node starts until all log nodes answer, if need be on empty disks. The
same goes for a cluster's very first start, which empty disks cannot tell from that. An empty disk now needs
etcd to start. Each node asks each, and there are two new messages.

**Test** `Refounding` and `UndoneDisk` in `tests/log`.
