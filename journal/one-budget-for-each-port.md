# One budget for each port (partly kept)

Each process can tell whether its port has room, and some remedies ask it. The attempt to put that in the place of all the older rules won in the simulator and **lost on real sockets**, so it is only [a patch](alternatives/port-budget-for-everything.patch).
[A second attempt](port-turns-and-allowance.md) found what fills real ports, and was not kept either.

## The problem

On 48 simulated hosts, 4 s at half the needed bandwidth and then 1.3 times the need [never ended](bugs/overload-feeds-itself.md). With ports 77% busy and no fault at all, frames ran seconds late, and they were on time
once the remedies for lateness were switched off. So the remedies were the overload. An ordinary queue looks like a slow host, and each hedge, stand-in and takeover then sent more through the same ports.

Each loop had been given a rule of its own, and each rule guessed at the network from its own work's delays, which also hold disks, cores and pauses. None knew whether a port was full.

## The design

The queue in a port is the one thing that all its processes share, so it is the budget. Each process reads it from the kernel's state of its own TCP links, when somebody asks: the smoothed round trip over the least,
or the age of the oldest byte that is not acknowledged. The peer's kernel acknowledges whatever its process does. Remedies stand back from a queue of 20 ms, restoring from 15, backlogs from 10 and the rest from 5.
The patch deletes the older rules, gives each source an allowance that follows the queue, and adds the third and fourth rows below.

| hazard | what is done |
| --- | --- |
| A lone small packet's acknowledgement may be put off for 40 ms. | Such a link says nothing between 5 and 45 ms, and above that counts 40 less. |
| A paused peer closes its window, and a dead one acknowledges nothing. | Neither link counts. So remedies for them need no exception. |
| A full port empties for moments, and each lets a burst of stand-ins through. | Remedies go by the recent peak, which halves in 250 ms. |
| One machine has no ports, so nothing would limit duplicates when its cores or disk are the trouble. | At most 64 are under way. Each counts until its work's next deadline. |
| Work could wait for ever behind a paused peer or a port that stays full. | `model/port.pml` is safe in 21,753 states. It fails without the least share, the expiry of turns, or the exception for silence. |

## The patch in the simulator

`backlog_main SEED --seconds 4 --during 0.5`. The ports alone need 6.7 s, and 320 windows are due after 25 s. The queue is the fullest port's, at the median and at worst: what another instrument's live bytes would wait there.
Each cell is one run, and small changes move a run a lot. The rows from the third on have two copies of a piece.

| build | seed | windows a second while narrow, of 5 | queue while narrow, ms | live after | queue afterwards, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 0, 1, 2 | 0, 0, 0.2 | 1,267, 1,207, 834; 1,761 | Never: 57, 68 and 91 windows | 551, 742, 497; 1,220 |
| Before | 11 | 0.2 | 443; 565 | Never: 274 | 360; 690 |
| The patch | 0 | 2.0 | 316; 704 | 15.2 s | 281; 566 |
| | 11 | 3.2 | 166; 321 | 17.4 s | 103; 304 |
| The patch, on a later build | 0 | 2.2 | 255; 681 | 19.5 s | 335; 656 |
| Without choosing the relay by its queue | 0 | 2.5 | 255; 571 | Never: 241 | 313; 567 |
| With a backlog kept to its keepers, whatever their queues | 0 | 2.2 | 273; 737 | 17.6 s | 313; 709 |
| With credit from the receiver | 0 | 2.0 | 106; 233 | Never: 194 | 54; 341 |

The budget with three copies, and without the choice of relay or the recent peak, had 1.5 windows a second and a queue of 343 ms while narrow. It then made 6 to 8 windows a second, and we stopped it. So it ended the collapse, but did not catch up.
The recent peak, the rarer checkpoints and the rule for small backlogs were not run one at a time.

**The aim of 1.5 times the least, or 10 s, is missed.** In seed 0 the sources' backlog moves at 1.25 times the live rate, near the 1.3 that the ports allow. But the standby takes over while the network is narrow. Its port was sized for a standby, half as wide as the leader's,
and it is then the only one with a long queue. Late parts of windows are separate corrections, so the bins take 1.3 times the bytes of their deltas, and not 1.06.

**So is the aim of 90% of capacity under twice the load.** Over those 4 s it was 40 and 64%, where it had been 0 to 4%. The 4 s include filling the pipeline, and a minute was not run. Six batches are always let through, which is why the queue is not shorter.

## The patch on real sockets

`facility_test rig --seconds 16 --port 600 --faults pause --seed 4711`, in turn with the same build without the patch. Other work kept the machine's load between 110 and 390. Every frame was exact.

| | p99, ms | p50, ms | MB/s from log nodes to nodes |
| --- | --- | --- | --- |
| Two copies alone | 173, 158, 389 | 59, 55, 63 | 6, 6, 11 |
| With the patch | **895, 1,282, 1,094** | 73, 513, 67 | 11, 21, 21 |

An independent check, by a model, narrowed six hosts' ports for 4 s and then gave them 1.35 times their need. With the patch the source fell further behind in both seeds, and about 35% of its bytes were sent twice.

The cause was not found. Runs with longer thresholds, and with none, fell at a load of 500, where the control was 11 s late too. The suspects:

- **A process that mostly receives is blind.** Its requests are small, so it says nothing of a queue under 45 ms, and the rig's ports drop packets at 50. Replays and archivers then grow to 64 fetches, where `BackgroundCredit` timed each step and stopped at 16.
- **So is a source, to the port of a host that only gets relayed copies.** It sees room, and without `HedgeBudget` nothing holds its duplicates to a tenth.
- **A paused host is waited for four times the recent peak,** and a window's bins alone make a queue of some 40 ms on such a port.

The simulator hid all three: its ports have one queue for both ways, never drop, and put no acknowledgement off. To try next: keep the timing of steps and the tenth beside the kernel's view, and measure on the rig first.

## What was kept

The older rules stay. Beside them, three small changes ask the port: no backlog goes inline once it has met a full port, the root puts checkpoints off, and a source that is behind chooses each piece's relay by its queue.
They were run together, with two copies, and not one at a time.

| seed | windows a second while narrow | queue while narrow, ms | live after | queue afterwards, ms |
| --- | --- | --- | --- | --- |
| 0 | 0.2 | 626; 1,218 | **9.5 s** | 220; 468 |
| 2 | 0.5 | 963; 1,177 | **9.5 s** | 140; 523 |
| 1 | 0.2 | 1,052; 1,249 | Not in 25 s: 301 windows | 338; 653 |
| 11 | 1.8 | 325; 973 | Not in 25 s: 307 windows | 541; 1,582 |

On the final build, without the stand-ins that went by a record's keepers, seeds 0 and 2 took 11.4 and 7.7 s, and seeds 1 and 11 had 255 and 199 windows.
So two seeds of four catch up, one of them within 1.5 times the least, and the bug stays open. While the network is narrow, the collapse and the long queues are as they were: nothing here holds a source back.

On the rig as above, at a load of about 180, the p99 was 1,413, 946 and 2,918 ms with them, and 2,624, 1,704 and 1,653 without. That decides nothing, except that every frame was exact.
It also shows how far a busy machine moves these runs, so the patch's loss above should be measured again on a quiet one.

## Credit from the receiver

[The other design](alternatives/credit-from-the-receiver.patch) was built in the simulator's network, under the same senders. A host grants 5 ms' worth of large packets, the most urgent first. Each link has a standing allowance, and a grant expires after 50 ms,
without which a paused sender stops all others (`model/port.pml` with `CREDIT`). It is told its port's true speed, which flatters it.

It keeps the queues a third to a fifth as long, so it shields other instruments better. But it had five takeovers in place of two, and fell further behind. We take it that each grant's round trip, through the sender's own queue, leaves the ports idle; that was not traced,
and the design was not tuned. It would also need a new message that old sources ignore, a speed that nobody states, and one granter for a host's processes. The sender's view needs none of those, and caught up, so it was preferred. But a receiver would see the two queues to which the sender is blind.

## Wrong guesses

- **That a piece should stay with its first keeper when ports are full.** It was slower than passing hosts over freely: 115 windows after 15 s, against 150. The relay's port carries a piece twice, and the fullest port limits its whole source.
  The simulator overstates this, since it counts the sources' bytes tenfold. We left that as it is, since it is the test's workload.
- **That the log's readers could drop their timed pings.** A process that only receives has no acknowledgements to time. Its test fell from 640 entries to 196, so `Peers::port_is_full` stays.
- **That passing in the simulator would carry over.** See above.

## What it does not do

It sees ports alone. An instrument that floods one machine's disk or cores is not held back by it, so the `flood` row is not mended here. Nor does a source see the port of a host that only gets relayed copies.
Old sources keep their own rules, and take more than their share of a full port.

## Counts

| | before | kept | with the patch |
| --- | --- | --- | --- |
| Named durations in these rules | 8 | 11 | 3 |
| Named durations in all of `src`, other changes aside | 416 | 419 | 411 |
| Rules for who stands back, and when lateness may be remedied | 11 | 14 | 8 |

Before: `FlightWindow`, `FlightLimit`, `BacklogWatch`, `HedgeBudget`, `BackgroundCredit`, `RouteReader::in_backlog`, the `busy` flag, the brisk backlog, repair's busy disk, the replay's uneven windows and the readers' pings.
Kept: those, and the port's leave for remedies, the checkpoints and the choice of relay.
With the patch: the port's turns, its leave for remedies, the allowance, the choice of relay, the small backlog, the checkpoints, and those last two.
