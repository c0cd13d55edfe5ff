# Barrier snapshots without a global rollback

## The problem

Run totals must survive any crash, and one failed worker in 200 must not freeze the picture. Flink
meets the first with aligned barriers, and fails the second: 200 workers that feed one merger are one
failover region, so all of them go back to the last checkpoint. Tuned for our job, its frames stopped
for 1,006 ms after a kill and 1,765 ms after a pause, and it published up to ten windows twice.

## Why Flink has to roll back, and we do not

A replay in Flink may differ from the first run, so everything downstream of a restarted task has to
forget what it was told. We can rule that out. Watermarks, barriers, windows, vetoes and binnings are
records in the log, counts are integers, and the bin rule uses only IEEE operations. The delta of
(share, window) is then the same whoever computes it and whenever. A parent only has to add each one
once, and a frontier for each share does that.

| option | verdict |
| --- | --- |
| Global rollback | The figures above. |
| Unaligned checkpoints | They solve slow barriers under backpressure. Frames here never wait for a barrier. |
| Causal logging (Clonos) | It records nondeterminism, and we have none. |
| A state changelog | The source log already is one. |
| No snapshots, replay from the start of the run | A restart in hour 23 would read 14 TB. |
| **Aligned barriers, restored one share at a time** | Chosen. |

## What we did with the freedom

**A restarted worker does not restore before it works.** It folds live windows into a fresh stretch of
totals, while a `Rebuild` computes the stretch before it, one window between tasks. The two are added
when they meet. The first sketch kept a set of covered intervals. One live stretch is enough: at a
second gap we throw it away and move the rebuild's end. That repeats a little work and removes the
bookkeeping. (It [later became](rebuilds.md) one set of totals with a list of gaps.)

**One routine serves four needs.** "This share's totals from the run's first pulse to pulse P" is a
restart, an adoption by a stand-in, the audit of a run that a worker did not see, and (with one
histogram swapped in) a backfill.

**The snapshot is staggered, the cut is not.** The copy at the barrier is copy-on-write. It is encoded
and sent at the worker's own turn within the first three quarters of the interval.

## A sum hides its parts

This was the likeliest place for a double count, so the rule is in one small class (`Frontier`) that
children and parents share. A delta is next for all its shares, a duplicate for all, or unusable, and
an unusable one costs a new subscription. A subscription is a link, and a child keeps nothing between
links. We planned a cache of recent deltas in each child and left it out: folding two windows again
from the log nodes' memory takes a few milliseconds, and a cache is a second source of truth.

We nearly forbade partial sums altogether, so that a node's five shares would always travel as one and
no conflict could arise. Without stand-ins, one paused worker would then have taken a whole bank out of
the frame, and the frame could not have named that worker alone. So a child holds a window briefly, and
then sends what it has.

## What the simulator found

- A merger counted its hold from its first piece, which could itself be 25 ms late, and so held good
  data past the root's deadline. The partial frame then named a healthy worker. Holds now count from
  the moment that the log has the window, like every other deadline.
- With stand-ins off, an audit that had been moved to another node waited for ever for a worker that
  this node does not have (seeds 337, 590 and 859). Sums may now always go to a sibling.
- An audit or a backfill waited for ever, with every window complete, in 5 of 100,000 storms (seeds
  8199, 60988, 78229, 91973 and 99713 at 0312bce). We suspected the sum through the tree and the
  log's reader. A trace showed the worker's `Rebuild` asleep at the start of its stretch, with no
  reader at fault. Its `TimingFeed` was fetching a window's settings, and a second rebuild in the
  same worker put them in the shared cache first. The feed's next record took them from there and
  cancelled the fetch, but woke nobody, because it had no window. A live stream hides this, since
  the next window wakes the rebuild; here the timing system had signed off. Such a record now wakes
  it too, and that change alone makes all five seeds pass on that commit. [Meddling
  storms](what-storms-missed.md) found the same bug.
