# A log of our own

## The problem

An event is saved once two of three nodes have synced it, and a frame must be complete within 250 ms
while any one process is killed or paused. So the log has to sync before it acknowledges, and no one
process in it may be able to stop it for more than a few tens of milliseconds.

## The ready-made logs

Only NATS was measured. The other rows come from default settings and published analyses.

| log | syncs before it acknowledges | one follower paused | leader lost |
| --- | --- | --- | --- |
| Kafka | no | about 9 s, since it waits for every in-sync replica | about 9 s |
| NATS JetStream | no, every 2 minutes | nothing | 2.3 to 7.9 s, measured |
| Redpanda | yes | nothing | 1.5 s or more |
| BookKeeper | yes | nothing, but the writer's memory grows | no leader among the storage nodes |

Their timeouts can be tuned down, but a log with a leader always has one storage node whose pause
stops writes until an election. BookKeeper has the right shape, because the writer itself sends to
all three. It would bring a JVM and a Java client into a C++ system. It also serves whole entries,
where each of a bank's five nodes wants a fifth of each: five times the bytes, 800 MB/s in place of
160 at the reference rate. And none of them could run inside our seeded simulation.

## The choice, and its price

We took the protocol of BookKeeper and Delos: one writer, segments, a chain under compare-and-swap.
It is about 3,600 lines, and every safety rule is now ours to keep. `log-proof.md` says how they are
checked.

## What it does

`log_load_main`: 8 streams of 400 KB entries at 60 Hz (192 MB/s), 40 sliced readers, three log nodes
on one disk. Single runs on a shared 32-core machine whose load average was 12 to 18.

| run | append to commit, p50 / p99 / max | append to delivery, p50 / p99 / max |
| --- | --- | --- |
| no faults, 10 s | 4.4 / 15 / 33 ms | 7.8 / 24 / 28 ms |
| each node paused for 2 s in turn, 16 s | 6.7 / 34 / 78 ms | 12 / 56 / 67 ms |
| each node killed in turn, 16 s | 4.3 / 78 / 98 ms | 7.3 / 147 / 224 ms |
| the same again | 2.6 / 15 / 66 ms | 4.3 / 33 / 41 ms |
| and again | 3.0 / 73 / 120 ms | 4.8 / 88 / 122 ms |

We first blamed the kills for the long tails. The last two runs printed slow commits with their
times. In the third, all of them came over 2 s before the first kill, on all streams at once, which points
to the shared disk. In the second, the 66 ms came as a node restarted. No kill itself showed.

The three nodes used 0.7 cores between them. The median takeover took 8 to 17 ms in four runs of 50;
12 ms with one log node paused, and 10 ms with one etcd member paused.
