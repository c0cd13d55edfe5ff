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

## Release 0.4.0

[The facility test](../docs/internals/benchmarking.md#the-facility-test) played four instruments at 40 M events/s each into 16 virtual machines of 8 cores, with TLS.
Four more machines each ran a generator and 13 viewers. Each run lasted 30 s, and one host was paused for 2 s in every 5.
The *probe* is a program that only sends and syncs the same bytes, and so shows what the machines allow. The four columns ran in turn on the same machines, three times.

| measure | the release before, whole pulses | 0.4.0, whole pulses | 0.4.0, packets | the probe | target, for packets |
| --- | --- | --- | --- | --- | --- |
| The worst instrument's p99, ms | 138, 156, 134 | 378, 197, 113 | **191, 157, 114** | 78, 60, 56 | 1.25 × the probe |
| The median instrument's p50, ms | 54, 55, 55 | 68, 57, 54 | **64, 54, 48** | 23, 22, 20 | 1.25 × the probe |
| The longest wait, ms | 246, 269, 333 | 477, 359, 144 | 222, 271, 255 | 98, 96, 97 | |
| From a window's close to its picture, p50, ms | 80, 85, 78 | 83, 71, 68 | 77, 65, 60 | | |
| Its worst p99, ms | 223, 389, 253 | 441, 282, 156 | **213, 210,** 158 | | 200 |
| Bytes on the network for each event | 11.4, 11.6, 11.5 | 12.5, 12.1, 12.0 | **12.6, 12.1, 11.9** | 9.7 | 10 |
| The hosts' cores, with the network's tunnel | 47, 48, 48 | 52, 51, 50 | 53, 51, 51 | 26, 26, 24 | |

So the usual frame comes about as soon as in the release before, and pictures sooner, for 5% more bytes and 6% more cores. With whole pulses, the p99 was worse than that release's in two rounds of three. About half of the usual wait passes before a batch's pieces are saved, and a quarter while the log records that.
In the first round of 0.4.0, five of the eight audits had not ended when the hosts were stopped, 8 s after the load.

| other loads, in packets, one run each | figure | target |
| --- | --- | --- |
| Pauses, and 80% of the events in one bank, which changes every 3 s: the worst p99 | **501 ms** | 1.2 × even traffic |
| Pauses, and 90% in one strip of pixels: the worst p99 | 156 ms | The same |
| No faults, as the machines' first run: the longest wait for a frame, and for a picture | **315 and 619 ms** | 250 ms |
| No faults, on 8 hosts, for 15 s: the worst p99 | **645 ms** | 250 ms |
| One instrument at 160 M events/s from four machines, with no faults, for 20 s: p99 | 97 ms | 150 ms |
| All sources are silent for 10 s: until the last instrument's frames are live again | **6.5 s** | 5 s |

### Twelve instruments in 0.4.0

The same test played twelve instruments at 40 M events/s each into 48 such machines. Twelve more each ran a generator and 13 viewers.
The facility keeps up, but its slowest instrument misses the promised 250 ms in every run.
The generator of these runs [managed its memory otherwise](bugs/one-heap-slows-the-generator.md), which may flatter the figure for a hot bank.

| measure, with pauses | Halvard | the probe | target |
| --- | --- | --- | --- |
| The worst instrument's p99, ms | **428, 367, 723** | 109, 125, 105 | 1.25 × the probe |
| The median instrument's p50, ms | **89, 98, 85** | 28, 29, 22 | 1.25 × the probe |
| The longest wait, ms | 531, 527, 914 | 158, 162, 132 | |
| From a window's close to its picture, the worst p99, ms | **458, 488, 1,263** | | 200 |
| Bytes on the network for each event | **12.1, 12.3, 12.2** | 9.8 | 10 |
| The hosts' cores, with the network's tunnel | 160, 157, 159 | 92, 93, 91 | |

| other loads, with a figure for each run | the worst p99, ms | the longest wait, ms | target |
| --- | --- | --- | --- |
| Pauses, and 80% of the events in one bank, which changes every 3 s | 461 | 612 | 1.2 × even traffic's median run |
| That traffic, while a host is paused, is cut off or loses power every 5 s | **829, 545** | **1,127, 694** | 1.5 × the probe, and 500 at most |
| Even traffic and no faults, as the machines' first run | 743 | **936** | 250 at most |

The machines' speeds differ by up to a factor of 2, and a few lose whole cores to their hypervisor. Their network is a tunnel that runs on
their own cores, with a round trip of 2 to 3 ms, and 0.5 to 2 Gbit/s on one connection.

Once, 48 hosts recounted twelve runs at once at 4,310 M events/s, and one alone at **986 M events/s** against a target of 4,000.
A cluster of 480 machines has not been measured.
