# Without etcd and one of five log nodes, only stale answers could be had

Filed as `hosts/no-answers-without-etcd-and-a-log-node`.

**Found by** The project's own notes, and then shown by an independent test of changes of hosts, by a model.

**How it showed** With etcd's majority paused and one host dead, events were saved, but requests got 503.

**Cause** A survey must rule out that the stream has moved to a quorum that its old nodes never heard of. It
asked etcd, or else every log node.

**Fix** Two members acknowledge each entry, so all nodes but one include one that knew of the move. But that one
may have restarted on an old or empty disk. So each boot lists the latest chains in etcd once, and
its answer says whether its view is at least as new. All but one such answers are enough. A stream that was not
listed began after that boot, so the node has forgotten nothing of it.

**On the way** It was first left open. A listing was not trusted to be up to date, and a read that is, for each
stream and node, makes about 100,000 at a start of 480 hosts. The first fix spread them out at 50 a second, so
the old wait held for half an hour there. But etcd makes a listing as up to date as a single read, unless it is
told not to. Only our own interface lacked that call.

**Cost** One more listing at each start, with over three log nodes, and one field in `Holdings`. The rule takes it
that a replaced node's old process is given no new quorum once its successor runs, as a survey already takes its
list of nodes to be whole. If etcd is emptied under a running cluster, a node that then starts on an empty disk
takes a chain for new until etcd has it again.

**What stays** A node that starts while etcd is away cannot say what it has forgotten, so a survey then needs every node.
An empty disk looks the same as one that was never in a quorum.

**Test** `SurveyTest.FindsTheEndWithoutEtcdAndOneNode`, and the same `JustAfterAStart`. `HiddenMoveTest` and `StaleEtcdTest` hold that no old end
passes for the latest.
