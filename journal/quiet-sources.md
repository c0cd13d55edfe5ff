# A quiet source wakes few workers

## The problem

At 4 M events/s a task had 2,000 events. They fold in 4 µs, and the task took 130, since a worker that runs once in 100 ms finds nothing in any cache.
[Trimming that](one-follower.md#where-the-rest-goes) had gained nothing. Twelve such instruments spent 6.9 of their 16.3 cores in workers, nodes and roots.
So the number of tasks had to fall, and the number of nodes that hear of a window.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| One worker folds several shares in one task | Totals and snapshots are kept by share, so each share would still need its own delta. |
| The root subscribes with fewer shares while a source is quiet | It needs no new format. But totals do not cross a change of the cut, so audits and snapshots would need its history, and it follows a burst late. |
| A window with few events belongs to share 0 | The log nodes cut an entry for its readers before the window's size is known. |
| A rule by the batch's own size | It would change what stored entries mean, and packets of 1,000 events would make a busy source look quiet. |
| **Each entry records a width** | Old entries mean what they did. The choice is ingest's, and may go by anything. Totals, snapshots, replays and audits did not change. |

The width is the top 16 bits of the phase, which was a running count of blocks, so no stored phase has them set. One function cuts for the log nodes, the pieces and the archive.
14da856 would ignore it, and give the blocks to other shares than a newer snapshot has.

The policy has a step in it. Fewer tasks are always cheaper, but at 40 M events/s all 200 workers are to fold, and `sans` then has only about 1,100 events a pulse for each share of its large bank, if its banks are equally busy.
So from 768 a source uses all its shares, and below that one for each 16,384 events. The first shares are taken, and not every n-th, so that they are on one node, and so that a window with several widths wakes only the widest.

## How a parent knows that a child has nothing

| option | verdict |
| --- | --- |
| Idle children send blank deltas, in batches | In a backlog they run ahead of share 0, and the root would still take 41 deltas a window. |
| The parent unsubscribes idle routes | Their workers would have gaps to replay, and a burst would wait for subscriptions and tables. |
| The parent reads widths from the source's records | It reads only the live end, so it would not know them in a backlog. It is used, but only to tell who is late. |
| **Each delta says its window's width** | Share 0 is never idle, so every window is told. The idle shares join that delta, and a frame of `powder` has 9 covers of events where it had 41. |

Four things were found by reading before the first run:

- A node is late only if it trails its source's other nodes. Idle ones wait for share 0, so they would have excused it for a second. They are left out of that comparison.
- The follower went as fast as its quickest node. Idle ones would have left the busy one behind in every backlog.
- Shares of one child must pass an idle window together. Otherwise one runs two windows ahead, and the parent can neither use its delta nor wait for the other's.
- A merger takes a sum's gaps and width from its first part, so a blank delta must carry both.

One was found by a test. A run that is stopped after its last window was cut left the postponed windows with the follower, and the audit replayed them.

## What each change gained

Cores for `powder` at 4 M events/s in packets, with 12 viewers and the data in memory. Each pair ran side by side for 6 s, at a load average of 35 to 50, and was exact.

| | nodes | workers | roots | p50, ms |
| --- | --- | --- | --- | --- |
| Before | 0.18 | 0.22 | 0.06 | 9.9 |
| Widths, and idle nodes that sleep | 0.06 | 0.06 | 0.04 | 5.2 |
| Before, in a later pair | 0.25 | 0.29 | 0.09 | 16.7 |
| With all later changes, of other roles too | 0.09 | 0.08 | 0.06 | 7.8 |

The two parts of the first change were not measured apart. Of the workers' 0.055 cores, the 8 busy ones took 0.031, and the 192 idle ones 0.024, at barriers.
So unchanged totals are now saved at only every twelfth barrier. That spares the log nodes 35 of 40 snapshots a second, but its gain does not show in 6 s, in which each worker still saves its first.
Not waking idle workers at barriers was not built: their reports would be a minute old.

Working off 180 s at 1 M events/s, once each, in CPU seconds at a load average of 70:

| | all workers | all nodes | the follower | the leading root | frames | the last frame, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 14.8 | 13.8 | 3.2 | 3.8 | 12,181 | 9.1 |
| After | 1.9 | 2.7 | 1.3 | 1.9 | 3,094 | 5.7 |

Later, at a load average of 50, the last frame came after 3.5 s, and 0.2 s after the last acknowledgement. These runs play the past at once, and do not stop a running source.
A task is still one window. With 9 tasks for each, joining windows would save little.

## What went wrong

The simulated facility has a tenth of the events, so its sources looked quiet, and all their pieces were fetched to one host. A batch that comes as pieces now keeps all its shares.

## Not gained

At 40 M events/s nothing changes: workers take 0.32 cores, of which 0.11 is the kernel's, and nodes 0.20. Waking other processes is 14% of a node, and allocation 14%.
No other function has over 6%. Shared rings were again not tried, since they would pay for the same wake-ups.

The moving hot bank was not worked on. In [the simulator](work-follows-traffic.md) the four p99s are now 65 to 92 ms, against 63 to 80 with even traffic. With 90 windows each is a maximum, so the ratio is anywhere from 1.15, for the worst, to 1.27, for the medians.
