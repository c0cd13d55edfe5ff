# Without etcd and one of five log nodes, only stale answers can be had (open)

**Found by** The project's own notes, and then shown by an independent test of changes of hosts, by a model.

**How it showed** With etcd's majority paused and one host dead, events were saved, but requests got 503.

**Cause** A survey must rule out that the stream has moved to a quorum that its old nodes never heard of. It
asks etcd, or else every log node.

**Why it stays** Two members acknowledge each entry, so all nodes but one would include one that knows of the
move, if no node forgot. But that one may have restarted on an old or empty disk, which the log must bear, and
the survey would then pass an old end off as the latest.

A sound way was worked out and not built. Each boot reads every chain from etcd once, and says in its answer
that it has; all but one such answers are then enough. That read must be up to date. A listing is not trusted
to be, and the read that is costs etcd a write for each stream and node, about 100,000 at a start of 480 hosts.
The gain is answers under two faults at once, and a mistake would give wrong ones, so the wait stays.

**Test** `SurveyTest.OpenBugFindsTheEndWithoutEtcdAndOneNode` is expected to fail.
