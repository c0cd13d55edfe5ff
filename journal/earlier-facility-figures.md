# The facility on separate machines, before the data path was rebuilt

These figures stood in the manual until [the test was repeated](facility-test.md#the-question-of-the-whole-facility). The generators sent whole pulses.

## Twelve instruments

The same test played twelve instruments at 40 M events/s each into 48
virtual machines of 8 cores, with TLS, at 6e8610e. Twelve more machines each ran a generator and 13 viewers. A run lasted 90 s, and a fault 2 s.
That was before events were [shared in memory](../docs/internals/machine.md).

The facility keeps up. Most instruments meet the targets, but the worst one in the worst run does not.

| wait, ms | target | three runs |
| --- | --- | --- |
| The worst instrument's p99, while a machine is paused, cut off or loses power every 5 s | 150 | **157**, 140, **572** |
| Its longest wait in those runs | 1,000 | 350, 541, **1,367** |
| The median instrument's p50 in those runs | | 60, 56, 48 |
| The worst instrument's p99, with pauses only | 1.5 × the probe's 127, 74, 74 | **1,703, 803, 122** |
| The worst instrument's p99, with no faults | 110 | **1,029**, 109, **296** |
| Its longest wait with no faults | 250 | **1,214**, 196, **762** |

Halvard took 79 to 99 of the 384 cores. Each event cost **11.1 to 11.4** bytes on the network, against a target of 11 and the probe's 9.8.

Now and then one instrument stalls for about a second. Two such stalls came from a generator's machine, and three are not explained.
The usual wait is over twice the probe's, because a window's events are counted only after they are saved, and it waits for the slowest of 40 nodes.

The machines' speeds differ by up to a factor of 2, and a few lose whole cores to their hypervisor. Their network is a tunnel that runs on
their own cores, with a round trip of 2 to 3 ms, and 0.5 to 2 Gbit/s on one connection.

| other loads, one run each | result |
| --- | --- |
| Recounts of twelve runs of 1.8 G events at once | 4,310 M events/s |
| One of them alone, for which the target is 4,000 M events/s | **986 M events/s** |

One instrument's highest rate on separate machines, and a cluster of 480 machines, have not been measured.

## Power loss and partitions

This was one run at 9aaac02 on 15 machines, at 4.5 M events/s, with disks that drop unsynced writes when they lose power. The
[independent check](../tests/independent/README.md) compared every bin of its 2.3 G events with the sources' own record.

| fault | times | longest wait, s | last correction after the fault's end, s |
| --- | --- | --- | --- |
| A machine of any role is cut off, one way or both | 9 | 0.22 | |
| All of etcd, an etcd and a root machine, or half the cluster is cut off | 4 | 0.56 | |
| A log machine loses power, a log or etcd machine is replaced, or a worker machine is gone for good | 4 | 0.11 | |
| Two log machines are cut off, or lose power | 3 | 5.3 | 1.3 |
| The whole cluster loses power, and the same run resumes | 3 | 6.3 | 2.2 |

## Sixteen hosts at 9d91c02c

[The facility test](../docs/internals/benchmarking.md#the-facility-test) played four instruments at 40 M events/s each, in packets, into 16 virtual machines of 8 cores, with TLS,
at 9d91c02c. Four more machines each ran a generator and 13 viewers. Each run lasted 30 s, and one host was paused for 2 s in every 5.
The *probe* is a program that only sends and syncs the same bytes, and so shows what the machines allow. It ran alternately with Halvard.

| measure | Halvard | the probe | target |
| --- | --- | --- | --- |
| The worst instrument's p99, ms | **220, 566, 182** | 104, 84, 114 | 1.25 × the probe |
| The median instrument's p50, ms | **78, 92, 83** | 34, 27, 33 | 1.25 × the probe |
| The longest wait, ms | 426, 683, 346 | 140, 121, 126 | |
| From a window's close to its picture, p99, ms | **247, 630, 253** | | 200 |
| Bytes on the network for each event | **12.0** | 9.8 | 10 |
| The hosts' cores, with the network's tunnel | 44, 44, 43 | 28 | |

| other loads, one run each | the worst p99, ms | target |
| --- | --- | --- |
| 80% of the events in one bank, which changes every 3 s | **750** | 1.2 × even traffic |
| 90% in one strip of pixels | 246 | The same |
| No faults, as the machines' first run | 424, and **635** at most | 250 at most |
| No faults, on 8 hosts of another set, at 388e4638 | **1,839** | 250 |

About half of the usual wait passes before a batch's pieces are saved, and a third while the log records that.
