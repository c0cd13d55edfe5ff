# Finding the newest frame

## The problem

The [fourth independent check](independent-check.md) stopped everything in mid-run and asked the moment
that a gateway listened. In 4 of 5 tries it was told "small has had no run yet". Another time a sum came
as of frame 45, when 50 had been published.

Nothing marks a stream's end, so a gateway guessed: it had caught up once a frame was under 300 ms
old, or once 300 ms had passed. That is a safety argument resting on a timeout, which the design
forbids. It failed in two ways. Silence from log nodes that were not up yet looked like an empty stream.
And nodes save their commit point every 250 ms, so after a power loss all three agree on an old one
until a recovery, 1 to 2 s later.

The same hole was open in a gateway that had been paused, or cut off from the log: it answered from the
past. No test saw any of this, because our clients send the last `seq` that they saw, and the harness
waits for `halvard up` to say "ready". Only a new connection at the wrong moment is exposed.

## Options

| option | verdict |
| --- | --- |
| Wait longer at the start. | Still a timeout, and no help to a gateway that is cut off. |
| A flag in `Notice`: "a live writer has confirmed my commit point". | The first plan. A node cannot know that it has not been cut off since. |
| Ask the root. | A deposed root does not know that it is. It would have to commit an entry for each request, and reads would stop at each takeover. |
| Read the chain from etcd. | It has no commit point, and frames must go on without etcd. |
| Ask the log nodes what they hold, as a takeover does but without a claim. | Chosen. It needs no new message. |

Only the last was built, since the others fail on reasoning alone.

**A wrong first rule.** Reusing recovery's `never_committed` looked right and is not. Recovery has the
true chain from etcd, and a survey has only what the nodes remember. If they remember a quorum {A, B}
while the writer has moved to {B, C}, A's "absent" alone would settle an entry that B and C committed.
The rule is now the plain one: the highest entry held, once two named boots or all three nodes have
answered. Nodes also report the highest epoch on their disks, in case all their saved chains are old.

## What it costs

Requests 7 ms apart to one gateway, a66b035 alternating with af77ae7, the median of three runs in ms:

| | before, p50 and p99 | after |
| --- | --- | --- |
| small at 0.1 M events/s, a run's summary | 0.39, 0.73 | 0.50, 0.87 |
| powder at 40 M, a run's summary | 0.46, 1.09 | 0.57, 2.08 |
| powder at 40 M, a run's whole image | 1.51, 2.83 | 1.67, 3.50 |

The real price is that without two log nodes nobody can download a live run's totals: a gateway cannot
tell that from being cut off itself. It says 503, and clients turn to the other gateway. Finished runs
cannot change, so they are exempt, and `stale` accepts an old answer. Loops and waits keep asking, and
change gateway when they hear nothing new; before, a Python loop stayed with a cut-off gateway for as long as the cut lasted. WebSocket viewers are not surveyed for, as their state
already says that the picture is not live.

## What the first version got wrong

The fifth independent check found these in af77ae7 within 20 minutes.

- Each survey started from nothing, at the stream's first three nodes. Once the stream had moved to
  spares and those three were away, no request was answered. A client now remembers the chain, which also
  saves a round trip, and asks every node if that fails.
- A request waited for as long as frames came. A gateway with one log node gets frames and no survey.
- Waits asked with `stale=true`, which a new gateway refused until it had caught up. So they ended in an
  error if the gateways restarted during an outage.
- Older, but of the same kind: a gateway that started without etcd listed no past runs, with a 200.

## What is left

The log's simulation now surveys all the time. In 10,000 seeds, 9 of 967,145 surveys fell short, all with
spare log nodes: the writer had left two nodes that could hear neither it nor etcd. Closing that needs
an answer from all nodes but one, so any two dead nodes in a facility would stop every download. We
kept the gap, and the manual states it. Once clients remembered the chain, it was 3 surveys in 9.9 million.

It has since been closed: see [the abandoned quorum](abandoned-quorum.md).

The first test with real processes passed on the old binary too, because it asked after "ready". It now
asks during the start, and fails on the old binary in 3 runs of 3.
