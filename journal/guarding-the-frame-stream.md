# Guarding the frame stream

The frame stream is never rewritten, and both roots and every gateway add up all that is in it. So an
entry that they cannot read, or that no link will carry, stops the instrument for good. Reading the
root with that in mind gave three ways to get there, and testing it gave two bugs in takeovers.

## A malformed delta

The root committed a child's bins unseen. Torn bins would stop every reader at that entry. Worse, a
histogram of the wrong size reads well, and then makes every good delta after it unreadable.

| option | why not |
| --- | --- |
| Readers skip what they cannot add | The frame would be complete without those events. |
| Check when publishing, where the window's binning is known | The lane has moved on by then. The root could only subscribe again, at the same bad child. |
| **Check as the delta arrives** | Chosen. The child is treated as lost, so another stands in. |

A histogram's id fixes its size, so the check needs no window: only the binnings that the root has
heard of. A delta that outruns the news of its binning is refused and asked for again. The check
cannot see wrong counts that are well formed; the audit and the recount are there for those.

## An entry that is too large

Frames are bounded by the root's 96 MiB of waiting bytes. Final totals are not: the limits allowed
2^26 live bins and as many again from replaced binnings, and rebinnings planned ahead were not counted
at all. At 2 bytes a bin that passes the 256 MiB of a message.

Cutting the totals into one entry for each histogram would mend only the stream. A checkpoint, a
snapshot and an audit's sum are one message each too. So the limit moved instead: 3 x 2^24 bins over
all the binnings of a run, refused when the command is given. At 4 bytes a bin that is 192 MiB. Only
counts past 2^32 take more, and a test shows that two days at 120 M events/s make too few of them.

One run of 30 s at 8 M events/s with exactly that many bins was exact, with no partial frame, and was
audited 0.4 s after its end. Its counts were small, so its totals were far from 192 MiB. Real
events would take 10^12 to get there, so a build whose roots add a million to every bin of their totals was run on one machine. Two
such runs finished 5 s after their ends, with one takeover, and were read back, also after every process was killed. No frame of either waited 0.2 s.

**A much smaller entry wedged the stream on a slow link.** A run of 48 M events in that many bins was
stopped with the roots' links capped, in network namespaces. Each root began to send the totals, was
replaced for committing nothing, and left its successor to start again.

| the roots' links | before | with 500 ns more for each byte past 4 MiB |
| --- | --- | --- |
| 200 Mbit/s | Finished within 6 s, after 2 takeovers | not run |
| 80 Mbit/s | Not finished after 50 s and 15 takeovers, with no frame meanwhile | Finished within 6 s, with none |

Frames still wait behind such an entry, here for over 3 s.

## The limit of incomplete windows

It had no test. At the limit the leader publishes nothing, which its standby took for a failure, so the
two would have changed places for as long as the source was silent. The heartbeat now says that the
leader is excused. The tests use a limit of 20.

The real limit was reached once, with 1,000 windows a second and one bank silent, on a busy machine:

| | |
| --- | --- |
| Private memory at 200,000 windows | 665 MiB in each root, 248 MiB in each gateway |
| Takeovers while frames waited, for 45 s | 0 |
| All corrected after the bank's return | in 18 s, and exact |
| Takeovers on the way there | 25, from 40,000 windows on |

Those last were the leader copying its open windows for a checkpoint, on its main thread. Copies of the
book now share their frames. Side by side, up to 70,000 windows:

| | before | after |
| --- | --- | --- |
| Takeovers on the way | 13 | 0 |
| Private memory of a root | 214 MiB | 140 MiB |
| All corrected after the bank's return | not within 20 s | in 7.6 s, of which saving took 7.1 |

The later build also had the two changes below. On powder, the root spends about 0.1 ms on a correction.

**After an outage of all sources, each window got about 20 frames.** The fastest source set the pace, and every
other one added corrections. The root now waits for a source that comes at four times real time or more.
In simulation that took a backlog of 300 windows from 504 partial frames to under 30. It does not help
when the log stalls for longer than 300 ms at a time.

**A leader took corrections in bursts of 50 ms,** and was replaced for its silence. One that commits
that fast now gets 300 ms.

## Roots on a slow log

With every disk slow, a root gave up after 300 ms without a commit, and the other did no better.
Real clusters showed it in the overload test. In simulation, with syncs of up to 700 ms:

| | before | after |
| --- | --- | --- |
| Takeovers in 10 s, 4 seeds | 8, 12, 10, 9 | 1, 1, 2, 1 |
| Longest wait for a root fault 6 s after the disks were well | 0.42 to 0.83 s | under 0.25 s |

A root now allows for the delay that the log has lately shown it. The second row was the worse bug:
the reluctance that damps such turns never wore off, so one bad spell slowed the next real takeover,
however much later it came.

The first fix overdid it. A root that had been replaced while it waited for the log gave its successor
a second, even if that one died: the independent check saw such a fault cost 0.95 s. That second now
goes only to a successor that still talks.

## Heartbeats were kept

They are most of a root's wake-ups, 50 a second. But both roots together take 0.04 cores at
4 M events/s, and asking only on suspicion would add about 20 ms to each takeover. It was not built.
