# After 4 s of a narrow network, frames never caught up

Filed as `limits/overload-feeds-itself`.

**Found by** Simulation, and then on real processes by an independent test of limits and overload, by a model.

**How it showed** On three hosts, 4 s at half the needed bandwidth were followed by 1.3 times the need. The lag grew
from 3 s to between 11 and 18 s, with the ports full.

**Cause** The bytes of each connection showed two loops.

1. With over 64 batches waiting, a source sent those of up to 64 KiB inline. All their copies then left by the ingest's
   port, and each node read them whole. That was slower than the live path, so the backlog and the rule both stayed.
2. A log node behind a full port falls behind. The gateway, root, node and archiver beside it then each read the same
   entries from afar, through that port, and its repair fetched what its writer was still sending.

**Wrong guess** [Stand-ins and takeovers](../priorities.md#what-feeds-an-overload). These runs had no takeover.

**Fix** A backlog goes inline only while 64 batches are saved in half a second, when their number is the limit and
not their bytes. A log node neither repairs nor denies an entry that its writer is still sending. A reader whose port is
full keeps to the node beside it.

**Cost** A reader that is behind or away from its node pings the other log nodes twice a second. One whose node lacks
an entry that the writer is sending waits about 20 ms before it asks another.

**Test** `AMachineWhosePortWasFull.TakesInEachEntryOnceForItsLogNodeAndAllItsReaders` and
`PieceSimulation.ABacklogThatIsShortOfBandwidthTravelsAsLiveBatchesDo`.

On three hosts, six runs were then live again after 2 to 12 s.

## On a large cluster (partly fixed)

The simulated facility of 48 hosts was still not live after 25 s: `backlog_main 11 --seconds 4 --during 0.5`, and seed 0 too. Its ports
alone need 6.7 s. Bytes by role and host showed three more loops.

| cause | fix | test |
| --- | --- | --- |
| Up to 23 of 41 children had a stand-in, which saved milliseconds of windows that were seconds late. | While most are overdue, a child is late only after 1 s. | `FiveLanes.InABacklogOnlyAChildThatFallsFarBehindGetsAStandIn` |
| Every late part of a window was a frame, and so more checkpoints, all through the leader's port. | [Corrections are paced](slow-corrections-after-silence.md). | See there. |
| A source's backlog ended where it began, at 64 batches. Third copies and archivers came back there, and the lag stayed at about 1.2 s. | It lasts while it shrinks. | `ABacklog.LastsWhileItShrinksAndEndsOnceItStandsStill` |

**Cost** In a backlog, or behind a source that always lags timing by over 250 ms, a paused node costs 1 s. Pieces have two copies for up to 2 s longer.

**Still open.** Small changes move the result a lot. With all three, seed 11 was live after 11 and 15 s in two builds, and 1 to 2 s behind after 25 s in
two similar ones. Seed 0, with eight sources, is not live. Its leader's port is the fullest, the standby takes over after 9 to 14 s, and the new leader
then has all unsaved bins folded again at once. With that queue every child looks silent, and gets a stand-in.

| tried | result |
| --- | --- |
| No stand-ins at all, before the other two fixes | Seed 11 stayed 1.2 s behind, and seed 0 fell back. |
| Readers of the frame stream as background readers, so that they keep to the node beside them | No gain in either seed. |
| Pausing sources that are behind while 1 or 2.5 MB of bins are unsaved | Seed 0 stood still for seconds. Seed 1 stayed 5 s behind. |
| In a backlog, 4 s more before a takeover, a standby that stays out of all of it, and no stand-ins | Neither seed was live. The leader still lost its stream, though no standby had taken over. |
| A log node takes an entry as a sign that its writer lives, so as not to recover its stream | Seed 11 kept its leader, and stayed 2 s behind. Seed 0 lost it after 14 s in place of 7 to 10. |

So the takeover is not the standby's doing: the leader is fenced first, and the standby then hears none. We take it that a log node recovers the stream as abandoned,
since the leader's signs of life wait a second in its port. That port carries 1.7 to 4.8 MB/s of bins to the log, of the 7 that it has.

A trace confirmed that: in the eighth second a log node took the frame stream for abandoned. In a build that never recovers such a stream, the trace counted 159 windows
after 14 s, and not 114. Followed to its end, that build kept its leader, but seed 0 was still 4 s behind after 25 s, with the leader's port queued
for about 0.8 s throughout. Seed 11 is never fenced now, and its run was the same to the byte. So the fence is not the whole cause, and that build was dropped.

Left to try: a credit for folding again, and no stand-ins while the parent's own port is full. Also, a node and an archiver each fetch
a piece that their host lacks. And `backlog_main` still counts the bytes from the sources' host tenfold, which makes a piece that changes its relay
dearer than it is.

At 22bcb47 seed 11 was not live either.

With two copies of a piece and [three uses of the port's queue](../one-budget-for-each-port.md#what-was-kept), seeds 0 and 2 are live after 11.4 and 7.7 s. Seeds 1 and 11 are still over a second behind after 25 s.
Since [a backlog keeps to its keepers](../keeping-to-the-keepers.md), and the simulator's links share a port evenly, most seeds are live. `tests/system/test_backlog.py` has seeds 0 and 11, which pass, and seed 2, which is expected to fail.

## On five hosts, the archive's catching up sustains itself

An independent check, by a model, played 4 M events/s into five hosts whose busiest port needed 70 to 97 Mbit/s. With ports of 112 Mbit/s and no fault, frames were on time for 39 s.
It then narrowed the ports to 37 Mbit/s for 9 s, and widened them to 112 again. Each row is one run on a busy machine, and every count was exact.

| `log_limit_gb` | afterwards |
| --- | --- |
| 0.25, which is the manual's 20 s of traffic | The lag fell to 2 s. Then one log filled, the traffic doubled, and the lag grew: 7 s after 30 s, with three logs full. |
| 2 | The sources caught up in 9 to 12 s. But 100 s later the ports were still full, at 280 Mbit/s in all against 143. One archiver ran at half its rate, and frames were 0.1 to 1.5 s late. |

So it needs no large cluster. We guess that an archiver which is behind fetches across the network what it would have found beside it, and that a full log sends pieces to hosts that are not their keepers. Neither was traced.
[The newer patch](../port-turns-and-allowance.md) did not mend the first row.

The first guess was right, but it was the second step of the loop. [The trace and the fix](../keeping-to-the-keepers.md) have a file of their own, and the tests are `FiveHosts` in `system_tests`.
