# Without etcd and one of five log nodes, only stale answers could be had

Filed as `hosts/no-answers-without-etcd-and-a-log-node`.

**Found by** The project's own notes, and then shown by an independent test of changes of hosts, by a model.

**How it showed** With etcd's majority paused and one host dead, events were saved, but requests got 503.

**Cause** A survey must rule out that the stream has moved to a quorum that its old nodes never heard of. It
asked etcd, or else every log node.

**Fix** Two members acknowledge each entry, so all nodes but one include one that knew of the move. But that one
may have restarted on an old or empty disk. So each boot reads every stream's latest chain from etcd once, and
its answer says whether its view is at least as new. All but one such answers are enough.

**On the way** It was first left open. A listing is not trusted to be up to date, and a read that is, for each
stream and node, makes about 100,000 at a start of 480 hosts. They are now spread out, and a node that has not
yet read a chain counts as it did before.

**Cost** Up to 50 reads a second after a start, with over three log nodes, and one field in `Holdings`. On 480
hosts the old wait holds for about half an hour after a start. The rule takes it that a replaced node's old
process is given no new quorum once its successor runs, as a survey already takes its list of nodes to be whole.

**Test** `SurveyTest.FindsTheEndWithoutEtcdAndOneNode`. `HiddenMoveTest` and `StaleEtcdTest` hold that no old end
passes for the latest.

**Still open** Until the nodes have read the chain: `OpenBugFindsTheEndWithoutEtcdAndOneNodeJustAfterAStart`.
