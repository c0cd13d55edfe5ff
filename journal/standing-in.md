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
