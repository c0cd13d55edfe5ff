# Twelve instruments on one machine have frames over 20 s late (open)

**Found by** Independent test of `examples/facility.toml` at 4 M events/s for each instrument, by a model.

**How it showed** The worst instrument's p99 was 21 and 23 s, with exact counts, while a quarter of the cores were idle.

**Cause** The example has 2,944 processes, since each instrument has the 200 workers and 40 nodes that full rate on 48 machines needs.
Most of their cost comes with each pulse and window, whatever the rate: every node follows two streams at three log nodes, and fetches each
pulse's piece. These are cores for the first two instruments, which kept up, on a busy machine:

| | measured | times six |
| --- | --- | --- |
| The six log nodes' main threads | 1.3 | 7.8, which six threads cannot give |
| Their disk threads | 0.8 | 5 |
| Nodes and workers | 1.6 | 10 |
| Ingests, roots, archivers, gateways and etcd | 1.2 | 7 |
| Generators | 0.6 | 4 |

So the log nodes' threads are full first, which leaves cores idle, and with more log nodes the 32 cores would be. With all twelve, each log node
had 2,123 readers. Nearly all the lag was before the acknowledgement: the median frame followed it within 1.4 s.

**Tried** Profiles of all twelve, and of the log nodes, were flat: the kernel's sockets, wake-ups and `malloc`, and no loop of ours.
The loops that made [a backlog](slow-corrections-after-silence.md) feed itself are mended, but they only came on top of this. No fix of the cost
was built. It would take one reader and one fetch for all the nodes of a machine, or fewer shares at low rates. Twelve were not run again
afterwards, for want of a quiet machine. Separate machines have a log node each, and [keep up](../../docs/performance.md#separate-machines).

**Test** `test_six_log_nodes_have_time_for_twelve_instruments` was expected to fail. It runs one, and found 1.1 s for each second. It has since come to pass, with the same limit.
It has since been made an ordinary test again. [A later check](../weakened-tests-checked.md) says how strict it is.
