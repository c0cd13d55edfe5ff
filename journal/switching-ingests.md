# When a source leaves its ingest

## The problem

A paused ingest looks like silence, and must be left within about 60 ms. A slow disk or a starved
machine looks much the same, and there a switch only adds work: two etcd swaps, a fence, and a resend
of all that was in flight.

## What stayed from the first version

- **Pings only while waiting.** A source pings after 25 ms without an acknowledgement. A healthy or
  idle source sends none.
- **Credit, not a full socket.** Ingest always reads, and the source limits what is in flight. Had
  ingest pushed back by not reading, a full disk would look like a pause.
- **A challenge before each takeover.** An ingest that wakes finds old requests in its sockets. It
  answers each with its own clock, and acts only on a prompt echo. That costs one round trip.

## The storm

The first version (`bbc0ef0`) doubled a limit at each timeout, halved it every 1.5 s, and sent up to
32 MB at once to each new ingest. It passed every simulated test, because the simulated network has no
bandwidth. On a real machine with a load average of 87 on 32 cores, the reference instrument at
40 M events/s with an ingest fault every 3 s switched 137 times in 16 s, and acknowledgements ran 7 s
late. A trace showed the loop: eight sources each resent 32 MB, which stood in front of the others'
pings and takeovers on the same links, so those timed out and switched in turn.

Three changes went in together:

1. Each switch on a timeout multiplies all limits by 4, until 3 s pass without one.
2. An ingest's answer says when it last committed anything for anyone. If it is only busy, it gets ten
   times as long.
3. What may be in flight starts at 4 MB on each new ingest, and grows with acknowledgements.

Eight banks at 60 M events/s for 6 s, with 8 workers, the cluster and the generator all pinned to two
cores of a busy machine (load average 104 to 131), and no faults. Runs alternated.

| | switches | seconds until all was acknowledged | largest ingest, MB |
| --- | --- | --- | --- |
| first version | 100, 84, 102 | 14.7, 12.1, 13.7 | 117, 122, 121 |
| damped | 23, 25, 29 | 10.9, 13.2, 12.9 | 76, 92, 65 |

Switches fell by three quarters. The gain in time is within the noise. Every run was exact. About two
switches a source remain, since the first timeout of an overload cannot be told from a pause.

## Too much damping

That version (`8ea906e`) made a source slow to see a real pause after a false alarm. With an ingest
paused or killed every 3.1 s at 40 M events/s and a load average of 95, two of four pauses cost 829 and
845 ms, which is 50 ms multiplied by 4 twice. Now the limit for silence only doubles, the one for
progress still grows fourfold, and both start afresh once an ingest has served for 2 s.

| | switches on two cores, as above (load 32 to 42) | longest wait for an acknowledgement after each of four pauses |
| --- | --- | --- |
| fourfold for both | 26, 30 | 258, 829, 221, 845 ms (load 95) |
| **twofold for silence** | 31, 38 | 82, 116, 93, 98 ms (load 35) |

The two pause runs had different loads, so they do not measure the change; the reason for it is the
arithmetic. In the second, kills cost 43 and 29 ms. Acknowledgements also took 154 and 156 ms around
the times at which two of the paused ingests woke, and the cause of that is not known.

## Going home

After a fault an ingest's sources all move to the next one, so a series of faults herds them together.
On one machine that is harmless. Where ingests exist for their network cards it is not, so a source
returns after 30 s if its own ingest answers. Without etcd that try stalls it for about 0.4 s, so the
interval doubles each time one fails.

## Asking the standby instead (9bfec2a)

Everything above judged one ingest by its silence, which cannot tell a pause from an overload. So each false alarm had added a
damper, to 16 durations in `Line` alone. Where saving took 17 ms its rule came to 200 ms, and an ingest that was slow but
steady was never left.

The missing fact is whether the standby would do better. A late source now pings both, and each answers after a round trip to
two log nodes. One comparison covers a paused host, one cut off from the log, and a slow one. With slow disks both answer, and with
the log away neither does, so nothing moves. The standby's round trip also prices the move. Heat, `PeakPatience`, `Relapse`, the
busy factor and going home are gone, and three durations remain. It uses `Patience` but not `Hedge`: what it duplicates is only a
ping, and a takeover is not safe to race. Ingest keeps its takeover for the reason in [pieces.md](pieces.md).

Going home was for ingests that carried the events. Where they still do, a crowded one loses the comparison.

| what was tried | result |
| --- | --- |
| Counting every answer of the standby | After a pause of everything, its old pings came back in one burst, and the source left. Now a ping counts only if it went after the last answer. |
| Silence counted from the first ping, against seven of the standby's latest round trips | A cut-off host was left after 100 to 156 ms in `facility_main`, where an acknowledgement is late after 45. It now counts from the parcel, against nine of the quickest. |
| Five round trips | A stall of 130 ms on a network of 9 ms was not waited out. |

With its leader's host slow, an instrument's p50 until ingest went from 117 to 25 ms in `facility_main`. At 782a87c, four
faults of an ingest's host made the worst window take 93 to 158 ms until ingest, where 24 is usual, and each source moved once
for each. The aim was 60 to 80 ms more. About 45 pass before an acknowledgement is late there, and a takeover takes 30 to 40.

## A standby that could not take over

On 48 machines, a host with etcd's leader and a log node lost power. One source left its working ingest for the standby, whose
takeover then waited for etcd's election, and windows waited 1.9 s. The standby's answer had proved the log, but a takeover
needs etcd too. An ingest now answers a source that it does not serve only if an up-to-date read of etcd has succeeded in the last
30 ms, or once the next does. A read for every ping would have been priced nine times over, as part of the quickest round trip.
`NoSourceLeavesForAStandbyThatCannotTakeOver` failed on every seed before. It was not measured again on machines.

## A slow standby is priced too dearly

In `facility_main 4 --hosts 16 --seconds 7 --faults pause`, frames wait 2.4 s. All eleven sources are at one ingest, whose host is paused for 2 s. The standby's host is slow, so a message takes 30 ms to enter it or leave it. We printed each source's decisions:

| part of the wait | s | why |
| --- | --- | --- |
| The sources stay | 1.3 to 1.5 | The standby's quickest answer took 126 to 148 ms, and a move is priced at nine of those. |
| The move | 0.4 to 0.5 | The challenge, the takeover and the first commit. |
| Working off the backlog, on that slow host | 0.4 | |

A standby's answer crosses its host's port in at least two round trips: with the source, with the log, and often with etcd. So the move really cost three or four such answers, where the price was nine. On a quick host a move is mostly syncs, which no ping meets, and there
five was too few, as the table above says. One factor cannot fit both.

**The price** is now the lesser of nine answers, and 90 ms plus three. Quick hosts pay what they did. A lower price in an overload is what made sources herd, so the silence beyond the price must also be more than the queue at the source's own port explains.

**That cannot be enough.** With two hosts, every step after the move is on the slow one. So a source now keeps links to two standbys, if there are three ingests, and moves to the first that proves itself. Before, it tried only the next in turn.

| the same run | the longest wait, ms |
| --- | --- |
| Before | 2,346 |
| Before, with `roots = 3, ingests = 3` | 2,230 |
| The new price | 1,668 |
| That, and two standbys, with `roots = 3, ingests = 3` | 415 |

The last two rows also had [stand-ins by the record](one-bad-machine.md), which were taken out later. The aim was 250 ms, and it is missed. Of the 415, ingest takes 300. On hosts as busy as these a standby's answer takes 25 to 40 ms, so the same failure costs 335 to 375 ms with no slow host at all. A source could move at the first answer, but then every stall of 100 ms would cost a takeover, which `AShortStallIsWaitedOutWhereSavingIsSlow` forbids.

**The default is still two roots and two ingests.** A third root is sent every delta, which was 0.9 more bytes an event on separate machines, and there it showed no gain. It pays where ports have room and hosts are often slow. To change the default, old and new hosts would have to agree on it by the format level, which was not built.

## A source that is slow itself

One source on a slow machine changed ingest 11 times in 25 s. We guessed at its stalls, and were wrong:

| what was done to the source | moves |
| --- | --- |
| In simulation, 200 stalls of up to 120 ms | None |
| In simulation, every message and timer up to 150 ms late | One, in one seed of four |
| A real generator, stopped two thirds of the time, or starved of cores | None in 6 s of each |
| Its port narrowed below its need | One in 6 s |

A stall delays both ingests' answers alike. Delays that differ from link to link do not, and three comparisons could be lost by chance. An ingest is now slow only against a standby's *worst* of three answers, which has the source's own delays in it. And a source whose port is full does not move for slowness at all.
The first is pinned by `ASourceOnASlowMachineStaysWithItsIngest`. The 11 moves were not repeated, so their cause is not proven.
