# One node follows the log for its machine

## The problem

At 14da856 each of 40 nodes read two streams at three log nodes. That was 712 of a window's 1,225 messages, and each node decoded every record of its two streams.

Figures are cores for `examples/powder.toml` on one machine. Those of 14da856 are from a quiet one. The others are from samples of 3 to 4 s on a busy one, unless they say otherwise, and repeat within about 15%.

## Who follows

| option | verdict |
| --- | --- |
| A new role | It needs placement, supervision and status, and its pause is the same problem. |
| The roots, which read every stream anyway | On separate machines it adds a hop between machines to every window. |
| The log nodes, through shared memory | The best on one machine, with no further step. But on sixteen hosts the log node beside a node seldom has the stream. |
| The first node, passing records on | Each node would still decode twelve records and put its window together, with cold caches. |
| **The first node, passing whole windows on** | One message for each node and window. It also serves inline batches. |

Only the last was built. A share's blocks are wrapped once by the follower, and opened only by the worker.

## The way round

A node cannot tell a paused follower from a silent source. Two followers at all times would double the cost for a rare fault. But the root reads the watermarks,
so it now says when a window is overdue, even while it excuses the child because all are late.

| step | the longest wait, in simulation, when the follower is paused |
| --- | --- |
| The other nodes go round it at once when told | 77 ms, where a paused node is allowed 60 |
| They also tell the root whom they went round | under 50 ms |
| They first give it 5 ms to say that it is fetching | 52 ms |

**A wrong guess** was that the first step would cost the same as any paused node. The root asks for a stand-in only when a child is twice as late as its siblings, and the follower had made them all late.

The third step is for a host whose port is full. Its follower is then late through no fault of its own, and two more readers would fetch the same pieces through the same port. It was added by reasoning, and its gain was not measured.

`AfterTheNodesPortsWereFull` failed twice. It gives each node a network port, and the simulator charged the follower's for the links within its machine. Those now pass no port.
It then still failed for seeds that had a follower but no shelves, where one node's port carried three nodes' events. Those seeds now have each node alone on its machine, as before.

## What each change gained

| | nodes at 0.02, 4 and 40 M/s | workers |
| --- | --- | --- |
| 14da856 | 0.20, 0.45, 0.55 | 0.20, 0.27, 0.36 |
| Shelves, the follower, and workers that sleep | 0.11, 0.18, 0.20 | 0.11, 0.27, 0.36 |

Sleeping is the workers' whole gain: at 0.02 M/s their wake-ups fell from over 2,000 a second to 1,070. It broke the spreading of snapshots at first, since a worker noticed a barrier only when it next added up its deltas.

On a quiet machine of 32 cores, `tools/speed_rows.py --seconds 4` was run three times, alternately with the commit before the follower. All runs were exact. Other changes lie between the two as well.

| | before | after |
| --- | --- | --- |
| One instrument at 40 M/s: nodes | 0.51, 0.53, 0.55 | 0.23, 0.22, 0.24 |
| Its workers | 0.43, 0.43, 0.45 | 0.46, 0.45, 0.46 |
| All its roles | 2.48, 2.54, 2.67 | 2.21, 2.08, 2.22 |
| Twelve at 4 M/s with 150 viewers: nodes | 4.4, 4.6, 5.1 | 2.7, 2.8, 2.7 |
| Their workers | 3.4, 3.4, 3.7 | 3.4, 3.5, 3.3 |
| All their roles | 17.9, 18.8, 20.1 | 16.9, 17.8, 16.9 |
| Their worst p99, ms | 58, 91, 529 | 85, 89, 53 |

The second column includes three small changes: a node sums a window once for both roots, a worker adds small deltas without waking up for it, and it no longer wakes each second to look at routes.
Each was expected to gain about 0.01 cores, and none can be seen in these figures. Workers are slightly dearer at 40 M/s, probably since they now read cold memory where a socket's buffer was warm.

With 12 M pixels at 100 M/s, nodes took 0.35 cores and workers 1.2. A backlog of 4 s at 40 M/s was worked off at 287, 281 and 269 M/s.

## Backlogs

After 25 s of silence at 1 M events/s, with one run each on a machine without an idle core:

| windows in flight | the last correction | workers' wake-ups a second |
| --- | --- | --- |
| 2, built with `-O1` | 2.5 s | 13,200 |
| 16, with gathered writes, built with `-O2` | 1.7 s | 7,700 |

Using 16 from a backlog's first window failed two simulations, which strike in the middle of a backlog of 10 s. In one the backlog was over too soon, and in the other a standby took over from a leader that was paused for 200 ms.
So the first 128 windows still go two at a time. A task is still one window. The follower, the root and a log node each spend about 1 ms on a window, which bounds a backlog at about 100 times real time.

## Where the rest goes

These figures are from before [quiet sources woke few workers](quiet-sources.md).

At 4 M events/s a task has 2,000 events, which fold in 4 µs when all is in cache. It takes 130 µs. No function has over 6% of that, and a build with `-O1` costs the same as one with `-O2`.
A worker runs once in 100 ms, and finds nothing in any cache: its calls of `clock_gettime` take 3 µs a task, and those of `pthread_mutex_lock` 2.

| tried, at 4 M/s | nodes | workers |
| --- | --- | --- |
| As built, twice | 0.20, 0.25 | 0.29, 0.27 |
| Each node pinned to one core with its workers | 0.21 | 0.27 |
| All on 4 cores; on 8 | 0.21; 0.19 | 0.26; 0.25 |
| No address randomisation, twice | 0.20, 0.21 | 0.26, 0.25 |
| Heaps in huge pages | 0.20 | 0.35 |

None was kept. Tasks and results still pass through sockets. All system calls of nodes and workers but waiting and `pread` take 0.10 cores, and about half of that is the wake-up, which rings in shared memory would pay too.
So rings might gain 0.05 cores of 0.45. They are not built. The next gain is in touching fewer pages and cache lines for each task: allocation takes 0.045 cores, in many small objects.
