# Delivery to workers

Each figure is the median (range) of three runs on an idle 32-vCPU machine, at 40 M events/s. The
variants are in `alternatives/tree-variants.patch`, which applies to commit 632958a. Every run was exact.
The runs lasted 12 s, with no faults.

| | wait p50, ms | log stage, ms | cores | of which nodes |
| --- | --- | --- | --- | --- |
| by pulse | 20.7 (20.6 to 21.3) | 10.3 | 4.20 (4.16 to 4.23) | 0.79 |
| by window | 24.7 (21.3 to 25.9) | 12.9 | 3.64 (3.38 to 3.79) | 0.49 |
| by pulse, with one node for each worker | 28.4 (27.8 to 29.1) | 15.8 | 6.74 (6.59 to 6.82) | 2.60 |

## By pulse or by window

By pulse, five sixths of a window have reached the node before it closes. By window, there are a sixth
as many messages. One wins 4 ms and the other 0.56 cores, so we took part of each:

- Entries go to a node once 192 KiB have piled up in their stream, or at the window's close. That is by
  pulse at the reference rate, and by window at a tenth of it.
- The two replicas that only send notices send one a window. That took the nodes from 0.73 to 0.58 cores.

The cost is that a node learns of a paused log node only at the window's close. A window that a run cuts
short has no waking entry in the source's stream, so the reader turns eager while it waits for one.
The threshold was reasoned, not tuned.

## Who reads the log

We did not build a worker that reads the log for itself. One node for each worker is the nearest thing:
it has the 200 readers, and also a hop that the real design would not have. So the nodes' 2.60 cores
overstate it. The log nodes' rise, from 1.32 to 1.95 cores, and the 5 ms in the log stage do not.
