# The facility test with pieces: what was slow, and what still is

The figures that stand are in `docs/scaling.md`. Unless it says otherwise, each figure here is from one run of 9 to 25 s
at 12 × 40 M events/s on 48 hosts, and "p50" is over all windows. Clusters differed by up to a factor of two, and a
cluster's first run was always its worst, so only figures in one table can be compared.

## The tool

Every machine runs one command with its place and a start time, and leaves one file. We rejected a coordinator that sends
commands: batch systems and ssh both fit the simpler shape, and a host that loses power only repeats its command. The report
finds faults that something else caused from gaps in a host's traffic. That also counts very slow hosts, and hundreds once
disks are full, so the figures that stand give the number of faults that were injected.

## First run: 2.3 s at p50

Exact, but far behind, while the probe had 29 ms. Log nodes took 0.9 of a core *when idle*.

**Wrong guess:** the trimmer's questions to the archivers. The profile showed handshakes. With no frames, each gateway asked
all 48 log nodes and their `up`s why, once a second for each instrument. It now asks the nine or fewer that can stop that
instrument's frames. This was not the cause under load, where `up` fell from 0.6 of a core to 0.02 by itself.

**The cause under load** was the first touch of memory. A log node's cache grows by 93 MB/s for 8 s, and on these virtual
machines clearing new pages was 28% of its thread's samples. A thread now touches the cache at the start, if the log node has
a machine of its own. With that and the narrower survey, clearing was 7%, and p50 went from 1,533 to 328 ms, on different clusters.
A smaller cache would only have shortened the time, and the first windows count.

## Rerouting fed itself

Log nodes' threads were then about half busy, and answered their own node in 1 ms. What was short was each host's tunnel, one
thread that was 55 to 85% busy. A piece that passes over its keeper is fetched back by that host's node and archiver, so the
host sheds nothing and the network carries more. The probe folds and archives where a piece lands, and never showed this.

| 16 hosts, 4 instruments, 40 stripes | p50 | worst p99 | bytes an event |
| --- | --- | --- | --- |
| Slow hosts passed over | 142 | 2,222 | 12.6 |
| Never passed over, and no hedge | 108 | 241 | 11.3 |

We first gave a slow keeper the last copy always. Truly slow hosts then stayed saturated, with seconds of queue. It now gets
that copy only while it owes no late receipt. An archiver also has at most four fetches from afar under way, where it had 128.
We did not measure that limit by itself. Its cost is that a slow host's archiver falls behind, and other hosts' logs grow meanwhile.

| one cluster, no mergers, 9 s | p50 | p90 | pieces not sent home | bytes an event |
| --- | --- | --- | --- | --- |
| **Last copy to a slow keeper that keeps up** | 121 | 205 | 2% | 12.0 |
| Slow keepers passed over | 126 | 180 | 14% | 12.8 |
| The third copy only when one is late (`alternatives/third-copy-when-late.patch`) | 111 | 205 | 20% | 10.6 |
| The source sends every copy (`alternatives/source-sends-every-copy.patch`) | 111 | 199 | | |
| A hedge for nodes that trail (`alternatives/hedge-nodes-that-trail.patch`) | 160 | 1,924 | 3% | 12.5 |
| With 8 mergers | 157 | 359 | | 12.2 |

The first four are within the noise in their waits, so the first stays for its bytes and its three copies. Two copies saved
1.4 bytes and not 3.1, because a fifth of the pieces then missed their home. Sources could carry all three copies on 8 cores.

**The hedge for nodes lost.** It opened a stand-in after 15 ms plus twice the usual delay, within a budget, over a link that
was kept ready, and kept it while the home trailed. Nodes fetched twice as many pieces, and roots changed 58 times against
12 to 25. We did not find out why. It also left the lane's older rules in place, so it was one more rule. It passed the storms.

## Stripes and mergers

| one cluster, 15 s | p50 | p90 | hosts' cores | bytes an event |
| --- | --- | --- | --- | --- |
| 40 stripes, no mergers | 163 | 2,745 | 182 | 12.6 |
| **16 stripes,** no mergers | 88 | 132 | 150 | 12.0 |
| 16 stripes, 8 mergers | 105 | 196 | 152 | 11.8 |

The probe preferred 40, but its messages cost almost nothing. Here each piece has three signed receipts and three fetches, and
with 16 a slow host touches a third of the instruments rather than most. To go back, set `kStripesPerInstrument`. The cost is
balance: five nodes make stripes of two and three, so the busiest host's estimated writes are 30% above the mean, against under
15%. One instrument can also use no more than 16 hosts for folding. A node's first stand-in is now always in another stripe.

No mergers won all three comparisons that left out a cluster's first run, by 17 to 36 ms at p50. The example still has them.

## Roots took over from each other

A standby took over when a frame was 25 ms overdue and a heartbeat 45 ms late. Here every frame is that late, and heartbeats
wait behind 2 MB of bins. There were 12 to 58 takeovers in 9 s without a fault. Each starts 40 subscriptions afresh, and the
stalls of 2 to 3 s that we looked at had roots changing. The 25 ms now grows with what frames usually take. A run of 90 s with 19 faults then had 24.

## A relay that was slow to send

In two runs of 90 s one source fell 15 s behind. In the one that we traced, its relay was a gateway's host. That answered
promptly, so the hosts behind it were blamed and replaced in turn, and the hedge saw a moving queue. A relay's delay now runs until
a second host has the piece (f71fc58). The runs since have not shown it, but they are too few to prove that.

## Disks

Log nodes with a machine each kept 4 GB, which does not fit beside an archive on 8 GB. They now keep 768 MiB, but took 1.4 to
3.9 GB all the same, and a run filled its disks at 53 s. We think that pieces for archivers that lag pin the files.

## What is next

1. Fold and archive where a piece lands. It is the main difference from the probe.
2. From the record's commit to the slowest node's window is 35 ms. Nodes on slow hosts answer probes, and are waited for.
   A log reader also waits 28 ms or more before it leaves a slow log node; it could read small streams from two.
3. A replaced merger or root often costs 0.5 to 1 s. `tree::Brake` may be why.
4. Bins cross the network eight times, and each gateway's host takes in 85 MB/s more. Those four hosts were always among the slow.
5. A slow host keeps its roots and ingests. Two instruments that we looked at were the worst of their runs for that reason.

# After the handling of lateness was rewritten

The list above was worked off side by side: [standing-in-by-hedge.md](standing-in-by-hedge.md), [two-roots.md](two-roots.md),
[log-two-of-three.md](log-two-of-three.md), [ranking-hosts.md](ranking-hosts.md), [own-gateways.md](own-gateways.md),
[priorities.md](priorities.md) and [link-threads.md](link-threads.md). These were the runs of 90 s before it, at f71fc58 and earlier:

| faults | median instrument's p50 | p99: best, median and worst instrument | max |
| --- | --- | --- | --- |
| 17 of all three kinds | 126 | 259, 445, 15,545 | 15,824 |
| 19 of all three kinds | 88 | 202, 414, 2,467 | 2,591 |
| 19 of all three kinds | 101 | 249, 422, 1,747 | 2,564 |
| 18 pauses | 98 | 229, 440, 1,333 | 1,748 |
| 18 pauses | 100 | 232, 418, 1,031 | 1,257 |
| The probe, 6 pauses | 27 | 44, 58, 77 | 98 |
| The probe, 6 pauses | 31 | 49, 60, 72 | 85 |
| None | 78 | 114, 156, 341 | 387 |
| None | 89 | 129, 220, 943 | 1,548 |

## A simulated facility, to compare designs in

Machines were dear and noisy, and one machine has no slow hosts. `facility_main` runs one instrument on the hosts that placement gives it,
with one queue for each host, a tenth of the events, and the other instruments as bursts in those queues. Before the rewrite it gave a p50
of 58 to 120 ms and a p99 of 239 to 405, where machines gave 78 to 126 and a median instrument's 414 to 445. After it, 38 to 47 and a
median of 92, against the machines' 48 to 60 and 93 to 129. It has no CPU time, so it missed the log node's busy thread.

Its first version drew slow hosts from the world's random numbers, so any change of protocol moved a seed's p50 by 10 to 20 ms.

## What a slow host is

We had taken slow hosts for full tunnels. Their kernels say that the hypervisor was holding 0.7 to 3.9 of their 8 cores. So every wake-up of a
thread is late there, on local hops too. It strikes the generators' machines as well, and nothing in the cluster can get round that.

## Steps on 48 machines

Each row is another set of machines, so only large differences mean anything.

| commit | what was new | faults | p50 | worst p99 | hosts' cores |
| --- | --- | --- | --- | --- | --- |
| 7db06d8 | Hedged tree, two roots, readers on two nodes, own gateways | 6 pauses in 30 s | 78 | 291 | 158 |
| 45dabcc | Early fetch, link threads, the new way of changing ingest | 11 of all kinds in 60 s | 97 | 1,325 | 176 |
| 6e8610e | No move to a standby without etcd; lost links void their pieces | 15 to 19 of all kinds in 90 s | 48 to 60 | 140 to 572 | 161 to 166 |

The 1,325 was one source that left a working ingest when a host with an etcd member lost power, and then waited 1.9 s for its takeover.

## Congestion control: no gain

The machines use BBR, which paces. A piece is three packets here and one in the probe, so we expected CUBIC to shorten both of a piece's hops.
One set of machines at 45dabcc, 10 s each without faults, in this order:

| | p50 | worst p99 | source to ingest, p50 |
| --- | --- | --- | --- |
| BBR, the machines' first run | 73 | 671 | 33 |
| CUBIC | 75 | 189 | 33 |
| BBR | 72 | 177 | 30 |
| BBR, 40 stripes | 82 | 233 | 37 |
| CUBIC | 59 | 201 | 27 |
| The probe | 21 | 139 | 13 |

The two CUBIC runs differ by more than either does from BBR, so sockets keep the system's choice.

## What is next

1. Find the three stalls that are not explained. The 572 came when one host was cut off, and the 803 among pauses. Both were mostly after ingest.
2. Fold a piece when it lands, and add the delta once its record commits. Fetching and folding after the commit is half of the usual wait.
3. A hot bank. Stripes are dealt by shares and not by traffic, so two stripes carry 80% of such an instrument.
4. At the load of 24 hosts the tunnel is 77 to 84% busy, so fewer hosts need fewer bytes or packets.
