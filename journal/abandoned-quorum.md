# A survey that trusts an abandoned quorum

## The problem

With more than three log nodes, a writer can move from {A, B, C} to {C, D, E} while A and B hear
neither it nor etcd. A gateway that reaches only A and B then has two named boots vouching for an old
end, and gives an older frame than others have seen. [The first design](finding-the-end.md) counted 3
such surveys in 9.9 million and kept them, with an exemption in the simulation. That broke promise 3.

Nothing that A and B say can help, since the new quorum need not overlap the old one at all. The survey
needs a witness that every move must pass.

## Options

| witness | cost | verdict |
| --- | --- | --- |
| The old quorum: a writer commits on the new one only once two old members know. | Two dead nodes stop the stream for good, where today it moves after 2 s. | It slows saving to help reading. |
| A majority of all log nodes, told before each move and asked by each survey. | 23 answers a request among 45 nodes, a wait in every takeover, and a synced note on each node. | The same fault. |
| All log nodes but one. | Any two dead nodes stop every download. It is also unsound: the one may hold the entry, and its second holder may have lost its disk. | No. |
| etcd, by a swap that cannot win. | A raft entry and three syncs a request. | It needs no new call, but is the dearest. |
| etcd, by a linearizable read, or else all log nodes. | One read a request, beside the survey's own round trip. None with three log nodes. | Chosen. |

Only the last was built: the others fail on reasoning. Every move is a swap, so etcd's latest chain lists
every quorum that can have committed before the survey began. Our `get` falls back to a stale read after
600 ms, so this needed `get_latest`, which does not.

Either witness is enough. So without etcd, or with any one log node away, requests are still answered.
[A later change](bugs/no-answers-without-etcd-and-a-log-node.md) made all nodes but one sound, for both together. An etcd whose chain is older than a node's is not
believed, since it may have been restored from a copy.

## Evidence

`AbandonedQuorumTest` scripts the case. Without the witness, its survey says 2 where 6 entries are
committed. The simulation's exemption is gone: at c3b9352, 12,000 seeds made 1,189,131 surveys and none
fell short. At the old rate that count alone would prove little, which is why the case is scripted.

Medians on `examples/small.toml` in mid-run, on a busy machine, one run each. No request was refused.

| log nodes | the live run's summary | the list of runs, which takes two surveys |
| --- | --- | --- |
| 3 | 9.5 ms | 9.4 ms |
| 5 | 9.6 ms | 12.4 ms |
| 5, one of them paused | 9.5 ms | 14.2 ms |
| 5, all of etcd paused | 76 ms | 129 ms |
