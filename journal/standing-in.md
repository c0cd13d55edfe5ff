# Standing in, against restart and replay alone

A worker that restarts serves live windows at once, so restarting alone might have been enough, with no
deadlines and no second computation. `stand_in = false` gives that design.

Each figure is the median (range) of three runs on an idle 32-vCPU machine, at 40 M events/s. The
variants are in `alternatives/tree-variants.patch`, which applies to commit 632958a. Every run was exact.
The runs lasted 15 s, with a worker, node or merger killed, or paused for 2 s, every 2.5 s.

| | wait p50, ms | wait p99, ms | partial frames | cores |
| --- | --- | --- | --- | --- |
| **standing in** | 22 (20 to 26) | 481 (332 to 941) | 0 (0 to 2) | 4.27 (4.20 to 4.64) |
| restart alone | 144 (112 to 409) | 1,944 (1,931 to 2,490) | 55 (54 to 56) | 4.30 (4.11 to 4.72) |

Nothing restarts a paused process, so without a stand-in its windows wait out the whole pause. Standing
in costs no cores that we could measure. It costs code, in `tree/lane` and `tree/crew`, and repeated work
under overload, which had to be damped.

A parent now [probes a child](facility-on-one-machine.md#probing-before-standing-in) before it stands in.

Both rows include a stall of the log: the p99 of acknowledgements was 203 to 787 ms, though no log node
was struck. That is most of the first row's p99. [speed.md](speed.md) says what we know of it.

## A merger that answers but cannot work

Probes tell a busy child from a dead one, which stopped the facility's storms of stand-ins
([facility-on-one-machine.md](facility-on-one-machine.md)). They also made a merger that was cut from its
nodes pass for busy. The [independent check](independent-check.md) saw windows wait 2.1 s, and the simulator
then gave 2.01 to 2.04 s when that merger had most of the shares, and 0.34 s when it had not.

Honouring the `stuck` flag while most children are late was the obvious fix. We did not take it, because
under overload every child is stuck, and the storms would return. A merger now stays silent only when none
of its own nodes has answered a probe for 200 ms. The same 12 seeds then waited under 0.33 s. This has not
run on a saturated network, where it could call stand-ins that the old rule did not.

## Stand-ins that keep a network full

Over real TCP, the nodes' ports were cut to half their need for 4 s, and then given three times their
need. The tree never caught up. The root and both mergers had stand-ins, so each node read the log for six
subscriptions. The simulator showed the same, and two loops behind it. A new merger session started with
30 ms of patience, and tried every node in turn, each of which read the whole backlog. And the roots
took a stuck tree for their own failure, so each takeover threw all the reads away.

| ports, as a multiple of the need | before | after |
| --- | --- | --- |
| 3, real | 23 s behind after 20 s, and falling back | on time after 3.8 and 4.3 s |
| 2, real | not run | caught up after 12 to 19 s |
| 3.5, simulated nodes | 2 of 4 seeds not within 30 s | 16 seeds in 9 to 20 s |
| 2.3, simulated nodes | 0 of 4 within 30 s | 7 of 16 within 30 s |

The real runs also have the log's limit on what it queues for a link. The simulated ports are so slow
that one batch takes seconds, which is harsher than any real network.

Going back to one child did nothing by itself, because no child made any progress to be chosen by. The longer
waits did most. The node's brake took the real runs at twice the need from about 190 late windows to 130.
Allowing a silent child 1 s in a backlog gained nothing over 16 seeds, and made one split cost 1.1 s.

The test of this first allowed 20 s, and was raised to 30 s after a seed missed that, which it should not
have been. At 9aaac02 its three seeds take 7 to 9 s, and the limit is 20 s again. Sixteen seeds take 6 to 25 s.

**It is damped, not cured.** With little spare bandwidth, stand-ins still take most of it. A node that
read for its own shares first, and for others only when it is level, would bound that. It was not built.
