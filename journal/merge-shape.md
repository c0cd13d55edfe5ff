# The shape of the merge

200 deltas must become one frame. Each level adds a hop and a process that can fail, and saves bytes.

Each figure is the median (range) of three runs on an idle 32-vCPU machine, at 40 M events/s. The
variants are in `alternatives/tree-variants.patch`, which applies to commit 632958a. Every run was exact.
The runs lasted 12 s, with no faults.

| shape | wait p50, ms | wait p99, ms | commit stage, ms | cores |
| --- | --- | --- | --- | --- |
| **three levels, split by bank at the top** | 20.7 (20.6 to 21.3) | 29.4 (28.2 to 29.6) | 4.7 | 4.20 (4.16 to 4.23) |
| three levels, summed at the root | 20.3 (18.0 to 20.7) | 28.3 (26.2 to 28.4) | 4.4 | 4.13 (3.88 to 4.18) |
| two levels: 40 nodes to the root | 21.9 (21.2 to 27.5) | 949 (37 to 1,181) | 7.0 | 4.20 (4.14 to 4.82) |
| flat: 200 nodes of one worker to the root | 38.9 (37.1 to 41.3) | 6,059 (5,677 to 6,362) | 17.4 | 6.87 (6.63 to 7.22) |

We expected each level to add to the wait, but the merge stage takes 0.5 ms. What counts is the size of
the frame, which is synced, archived and read by every gateway. The root commits deltas as they come, so
without mergers the frame is several times larger.

The two long tails are stalls of the log. These shapes write more, and so probably met the disk's stall
([speed.md](speed.md)) within the run. Compare their medians.

Summing at the root is slightly ahead, but by less than runs of the same kind drifted that day. Banks
share no bins here, so the sum saves no bytes, and it would put work that grows with the instrument on
the one leader. We kept the split. Its cost is that readers of the frame stream add several parts.

With 2 workers on 2 nodes and no merger, the same load takes 2.46 cores, and the fold alone takes 34 ms.
So 200 workers cost 1.7 cores, and bring the median wait from 49 to 21 ms.
