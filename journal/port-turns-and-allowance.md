# Turns and an allowance for each port (not kept)

This is the second attempt at [one budget for each port](one-budget-for-each-port.md), made on the rig first. It is [a patch](alternatives/port-turns-and-allowance.patch), with its tests and its pages of the manual.
**Of six pairs of runs it was far quicker in two, and far slower in one. In the simulator it moved the failure from one seed to another.** What the rig showed of real ports is the useful part.

## What fills a port of 600 Mbit/s

`facility_test rig --port 600 --faults pause` ran on ten cores that nothing else used. Each second we read `ss -tin` in every host, and the router's `tc -s qdisc`. A port carries 75 MB/s each way.

| with no fault | MB/s | of that |
| --- | --- | --- |
| The leading root's host sends | 72 to 78 | Bins, at 10 for each of three log nodes and two gateways. Most of the rest is pieces that it relays. |
| The two hosts with a gateway and the frame stream take in | 58 to 63 | Pieces 32, and the same bins twice, 20. |
| The standby's host takes in | 52 to 55 | |
| The other hosts take in | 33 to 46 | |

**So one port is full before any fault or remedy.** A pause then adds 10 to 25 MB/s to the hosts that stand in. A woken host takes in 70 to 83 for several seconds, for its archive, its replays and its log's repair.
When the leader moves, gateways and the old leader read the frame stream from afar, at 10 to 18 MB/s each, and through the new leader's port. No budget holds those readers back.

Few bytes were sent twice. TCP repeated at most 0.7 MB in a second, and the router dropped 18 packets in one run and none in three others. The sources sent 123 to 132 MB/s in runs with and without the patch.

**The queue is not in the port.** These machines use BBR, which kept round trips at 6 to 15 ms on a full port, and seldom over 30. The bytes waited in each link's own socket, up to 4 MB of them. That has three consequences:

- A small message on a link of its own is hardly late. A full port slows a link by sharing evenly among links, so five links of bins leave each relay's link a sixth or less.
- The age of a link's oldest byte is no measure for remedies. A window's bins take 67 ms to leave, and the first patch waited four times that for a paused node. This is probably why it lost, but we did not run it again.
- The simulator is wrong in kind. Its hosts serve up to 512 KiB of each link in one queue, so a leader's sign of life waits a second behind its own bins. The rig showed nothing like that.

## The patch

| part | what it replaces |
| --- | --- |
| `Allowance`: 16 batches always go, and more while the ports on their way have room. | `FlightWindow`, `FlightLimit`, `BacklogWatch`, and the timing of a brisk backlog. |
| Background fetches and repair take the port's turns, which grow by one in a round. | `BackgroundCredit`, and repair's rests. |
| The log node that sends a piece says whether the way is crowded, in the `busy` flag that it has already. | The receiver's blindness. |
| Hedges, takeovers and the recovery of abandoned streams need room, by the recent peak of the round trips. The tenth stays. | |
| A background fetch gets no duplicate for 250 ms. | |
| A live source too lets the keeper with the shorter queue relay. | |

It takes 200 lines and 7 named durations out of `src`. Counted as `constexpr Duration k`, the release has 400 of those, and the patch takes 434 to 427. The 14 rules for lateness become 13.

## On the rig

Each pair has one seed, and ran in turn, for 19 s or for 11 without faults. Every frame was exact. The patch's last change, which lets repair give way to a busy disk again, came after these runs.

| Mbit/s | load | seed | p50 without, with | p99 without, with | pictures' p99 without, with |
| --- | --- | --- | --- | --- | --- |
| 600 | No fault | 4722 | 64, 53 | 214, **91** | 309, 191 |
| 600 | Pauses | 4723 | 491, 110 | 3,707, **621** | 4,761, 2,374 |
| 600 | Pauses | 4726 | 303, 191 | 1,372, 1,312 | 1,647, 2,010 |
| 800 | Pauses | 4721 | 43, 51 | 209, 252 | 421, 353 |
| 800 | Pauses | 4725 | 47, 85 | 164, **883** | 262, 1,130 |
| 800 | 3 s of silence, made up in 5.2 and 5.0 s | 4724 | 540, 490 | 3,722, 3,460 | 4,430, 4,040 |

Earlier forms, at 600 Mbit/s with pauses, gave these p99s. A star marks a run that the sampling loaded.

| form | seed 4711 | 4712 | 4713 | 4714 |
| --- | --- | --- | --- | --- |
| Without the patch | 607* | 549 | 215 | |
| Only the choice of relay, among all of a route's hosts, and the crowded way | 580* | | | |
| Those, the allowance, turns that double in a round, and the leave for remedies | 218 | 481 | | |
| With slower turns, and no early duplicates in the background | | 604* | 2,070, 464* | |
| The same, but only a source that is behind chooses its relay | | 480 | 547 | 565 |

One program gave 464 and 2,070 ms with one seed, so single runs rank nothing. The aim of 250 ms is missed either way. The 883 was not traced.

One gain showed in the bytes themselves. **With the choice of relay, the leader's host sends 51 to 59 MB/s and not 72 to 78.** It is worth trying alone. It has a hazard: a paused host's kernel acknowledges promptly, and so shows the shortest queue.

## In the simulator

`backlog_main SEED --seconds 4 --during 0.5` gave these seconds until it was live. The ports need 6.7, and the aim is 10. "No" means not within 25.

| form | seed 0 | 1 | 2 | 11 | 23 | 35 |
| --- | --- | --- | --- | --- | --- | --- |
| Without the patch; all but seed 11 are from the first attempt | 11.4 | no | 7.7 | no | | |
| The allowance, doubling turns and the leave for remedies | 8.7 | 12.2 | 11.6 | 10.6 | no | 16.5 |
| The same, with 6 batches always let through and not 16 | 11.7 | | | 21.2 | | |
| 16 again, slower turns, and a stream's growth as its writer's sign of life | 11.9 | | | no | 10.8 | 10.8 |
| In place of that sign, the queue on the way to the writer | 18.2 | | | no | 10.8 | 10.8 |
| Neither, and the patch's choice of relay | 15.0 | 14.0 | 16.2 | no | | |
| The patch, on a later build with an unrelated change to the log | **no** | | | yes | | |

The last row fails `test_a_large_cluster_catches_up_after_a_narrow_network`, which passes without the patch. Some other small change would probably pass both seeds, and would prove nothing.

We traced seeds 11, 23 and 35. As the network narrows, the leader's next word waits behind its bins, and the standby takes over after 31 ms. It has seen no queue by then. Its port was sized for a standby, so it barely keeps up as the leader.
In seeds 11 and 23 a log node later took the frame stream for abandoned, and so the lead went back.

## Wrong guesses

- **That duplicates fill the rig's ports.** The ordinary bytes do.
- **That it would help to keep a leader from being fenced.** Fencing is what gives the lead back to the host with the wider port. Seed 11 then kept its second leader, and ended a second behind.
- **That the first patch's 6 batches were needed for the simulator.** They shorten its queues and keep more windows coming while it is narrow, but 16 caught up sooner.

## To try next

1. Send fewer bins. A gateway and the log node beside it each get the same 10 MB/s, and the leader sends them five times.
2. Give the simulator's links even shares of a port and a short common queue, as measured above. Until then its takeovers say little, and its two tested seeds turn with any change.
3. Let readers of the frame stream that are behind take turns too.

Linux's own means were considered, and none was run. A socket's priority orders only its own host's sending, and the rig's `tbf` ignores it. This kernel has no yielding congestion control. `TCP_NOTSENT_LOWAT` would only move a link's queue into the process.
A rate for the sockets that carry bins (`SO_MAX_PACING_RATE`), steered by the round trip, might protect the relays.

Twice the load for a minute, the `flood` row and grey failures were not measured.
