# Two roots that both prepare each frame

## The problem

On separate machines a root's takeover cost 0.5 to 3 s. The standby opened two streams, read every bin, started
40 subscriptions and the timing feed, and had unsaved frames folded again. Roots also replaced each other with no
fault, 24 times in 90 s, and a root on a slow host kept the lead, since its heartbeats still came. The watch had
grown to 23 durations and three memories of earlier trouble.

## What was built

Gathering no longer belongs to a term. Each root keeps the book after the newest summary, and sorts its deltas by
that book: new, published, or partly published. The last kind arises when the leader was given the same shares in
another grouping and published a partial frame. It costs one new subscription, and only if this root comes to lead.
`model/summaries.pml` now lets a root lead before it has the frame stream, and catches the use of such a delta.

The cold standby is the parent of 7db06d8. These are `facility_main` runs of 30 s with seed 0, on the same tree
and log. The waits are from a window's close to a gateway, in ms.

| | cold: p50, p99, max | both prepare: p50, p99, max |
| --- | --- | --- |
| The leader's host is slow | 148, 317, 477 | **43, 64, 164** |
| The leader's host fails every 5 s | 47, 399, 464 | 45, 334, 433 |
| No faults: messages a second, and MB/s | 20,500 and 257 | 21,200 and 262 |

In the second row nearly all of the wait was the ingest's, which shares that host. With its quicker takeover the
row is 43, 161 and 173. The simulator charges nothing for CPU or handshakes, so it flatters the cold standby.
With real processes on one busy machine, 8 to 12 ms mostly pass from the decision to leading. In one run at
4 M events/s with the machine half loaded, four killed leaders cost a longest wait of 15 to 21 ms, and five paused ones 15
to 61 ms, but for 79 ms three seconds after the start, when the wait is still long on purpose.

The folder grew from 2,330 lines to 3,050, though its watch and its publishing now have three durations.

**It needs a tree that folds once for both.** Before that, the second root doubled every node's reads, and the p50
with no faults was 179 ms instead of 60. With eight mergers it still cost 3 ms and 7% more bytes. For the same
reason a standby leaves a backlog to the leader.

## When to take over

We planned to have no message between the roots: the standby has a window, no summary of it commits, so it takes
over. We did not build that. The summary stream cannot tell a late leader from a slow log, so the wait would have
to cover the log's delay, which is just what a slow leader's also looks like. And when the leader's host fails, so
does the ingest, so no window would be ready until that takeover had ended. One progress message, sent with each
append and commit, settles both.

| tried | result |
| --- | --- |
| A root that loses the lead waits longer for the leader, but not for the log | With syncs of 700 ms, up to 32 takeovers in 10 s. Each new standby had no windows yet, and took that for a working log. With both mended, none. |
| The wait learns only from how far the standby trails the leader | A root on a slow host took the lead back twice in 20 s. All its input is late alike, so it does not see itself trail. |
| Before it acts, it times one call to etcd | In 30 s the slow root did not take the lead back, once the simulator's calls to etcd waited in their host's queue too. The call also lets a root that was stopped read what has come meanwhile. It costs one round trip. |
| A least wait of 30 ms, tripled by losing the lead | With a pause every 5 s the wait was still 45 ms, and the three cheapest pauses cost 76 to 99 ms on a busy machine. Now it is 25 ms, and doubles. |

`Hedge` and `Patience` did not fit. The first times one piece of work, and this watches four. The second follows the
peer's usual delay, which would teach the standby to put up with a slow leader.

With 256 processes on a machine whose load was 1.5 times its cores, frames took up to 0.9 s, and there was no
takeover in 40 s.

### Windows that often come late

On a loaded machine, a leader that was cut off from the log kept the lead for 2.08 s. Each window that reached the
standby over 50 ms late both lengthened the wait for the log and started it again, so under steady jitter it ran to
its limit. Now only a delay of over half the wait starts it again: the wait already covers a shorter one. These are
the seconds from the cut to the takeover in the simulator, over four seeds:

| the log's jitter | before | now |
| --- | --- | --- |
| syncs of up to 100 ms | 0.36 to 0.72 | 0.36 to 0.44 |
| syncs of up to 150 ms | 0.62 to 1.56 | 0.60 to 0.70 |
| syncs of up to 250 ms | 1.50 to 2.50 | 0.70 to 1.10 |
| its processes up to 120 ms slow | 0.60 to 1.40 | 0.60 to 0.92 |
| paused for 80 ms in every 130 | 0.13 to 0.26 | the same |

`ALeaderCutFromTheLogIsStillReplaced` later failed once, at 6d009e9b, and passed again when other changes drew other delays from its seeds. On 400 seeds, two
passed its 1.4 s, with 1.61 and 1.82. We traced the second: two slow syncs in a row held the windows back for 0.48 s during the wait. That delay was compared with the wait
*before* it had grown, so it both nearly doubled the wait and started it again. It is now compared afterwards, so only a delay that the wait could not grow to cover starts it again.
The longest of the 400 is then 1.27 s, and the median stays 0.78. Takeovers with no cut did not change: 3 in those seeds, and 6 in 60 seeds with syncs of up to 400 ms.
We did not build 6d009e9b again, so it is likely but not shown that this was its failure. `StuckLeaderTest` scripts the case.

What remains is the wait itself, twice the log's longest recent delay. The 50 ms hold only for a log that keeps time.

## The summary's commit

Bins leave the root as soon as their summary has committed, through the same port. Holding them back for 15 ms
changed nothing: the commit took 6 ms at p50, and 10 or 11 at p99, either way. The next summary is 100 ms away, and
readers no longer wait for the writer's notice.

## After an outage: in order, or live windows first

A share's frontier is one pulse, so a live window cannot be counted ahead of the backlog without a new format for
every book and snapshot. [The experiment](alternatives/live-windows-first.patch) subscribes a second time at the live
end, shows those windows as provisional, and folds them again in their turn. It is told when the outage ends. In the
small simulated cluster, after 20 s, these are the seconds until a viewer has the counts of a window under 0.5 s
old, and until complete frames are that fresh too:

| stopped | then limited to | in order | live first |
| --- | --- | --- | --- |
| every node | no limit | 0.11, 0.11 | 0.06, 0.12 |
| every node | 10 times what a node needs | 1.8, 1.8 | **0.23**, 2.3 |
| every node | 3.5 times | **7.4, 7.4** | 13.7, 19.3 |
| every node | 2 times | **18, 18** | neither in 85 s |
| every source | no limit | 0.08, 0.08 | 0.08, 0.08 |
| every source | 500 kB/s | 1.3, 1.3 | 1.3, 1.3 |

It gains only where there is so much to spare that the backlog is soon gone anyway. Where there is little, it reads
each live window twice and starves both. A strict priority for the live subscription would mend its first figure, and
was not tried. When the backlog is at the sources, as after any outage of the log or the network, it gains nothing,
since a stream is written in order. It also broke a promise: a window's counts went backward when its corrections
followed its preview. **The backlog stays in order.**

## One order must free both streams

Opening the frame stream only after the summary stream broke `halvard log give-up --stream NAME/frames`: while the first recovery waited
for a lost log node, there was no second one to order. A root that has heard no leader needs both streams before it leads, so it now opens
both at once. A standby that takes over still opens them in turn, and may ask for the order twice.
