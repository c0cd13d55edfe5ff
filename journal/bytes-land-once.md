# Bytes land once on a machine

## The problem

At 14da856 a piece's bytes went from the log node through a socket to a node, and through another to a worker. A pulse cost 56 fetches and their answers,
and a window's last fetch was a step of its wait. For the powder instrument at 40 M events/s, nodes took 0.55 cores and workers 0.36.

## The design

A log node receives a piece onto its *shelf*, a file in memory, and posts it in a hash table there. A task names the bytes. `docs/internals/machine.md` has the rules.

| question | options | chosen, and why |
| --- | --- | --- |
| Who keeps bytes alive? | Readers pin them, or readers check afterwards. | They check. A pin would let one paused worker fill the shelf, and a killed one leak it. |
| Fold in place, or copy first? | | Copy, check, and then fold. The fold checks a block's header and then trusts it, and reads its stair again later. Bytes that change meanwhile could make it write outside its counts, and a later check would not undo that. |
| How does a reader find a piece? | Ask the log node, or look in shared memory. | Shared memory. Asking keeps the messages and the step, and stops while the log node is paused. |
| A file in `/dev/shm`, or a `memfd`? | | A `memfd`, opened through `/proc`. It cannot outlive its processes, a container's small `/dev/shm` does not limit it, and a seal keeps even root from writing to it. The seal also forbids holes, so a shelf never shrinks. |
| A ring, or sections? | | Sections of 8 MiB. The log node's own buffers must pin their bytes until they are synced and relayed, and one slow relay would stop a ring. |

## Mapping lost to `pread`

The plan was to map the shelf in each worker. `alternatives/shelf-mapped-or-read.c` takes six runs of 10 KiB from 256 MiB, as a task does at 40 M events/s. Two runs, on a busy machine:

| | µs a task | to map |
| --- | --- | --- |
| `pread` | 21, 19 | |
| Mapped, over the first 600 tasks | 36, 30 | |
| Mapped ahead | 8, 6 | 33 to 38 ms, and 512 KiB of page tables for each worker and shelf |

Mapping ahead would save about 0.03 cores an instrument. But 2,400 workers with three shelves each would hold 3.5 GiB of page tables, and each new worker would be 100 ms late. So workers map only the head.

## What it gained

This was built together with [the follower](one-follower.md), and the two were not measured apart on processes. Its own gain shows in how a node's cost depends on the rate.
From 4 to 40 M events/s, the nodes of 14da856 went from 0.45 to 0.55 cores. Now they go from 0.18 to 0.20. Workers gained nothing: they pay 0.04 cores for `pread`, in place of the socket's copy.

## What went wrong

- **A growing shelf stalled its log node.** In the first full-rate run, on a machine with no idle core, the log nodes took 82,000 page faults a second and were 2 s behind.
  Another thread now gets the next section's pages, and a shelf keeps one second instead of two. The next run was not behind, but it also had two more seconds to warm up.
- **Slow instruments would have lost their bytes in every window,** since a name is taken when its record comes, and used when its window closes. That was found by reading, and they now fetch.
