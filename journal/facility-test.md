# The facility test with pieces: what was slow, and what still is

The figures that stand are in `docs/performance.md`. Unless it says otherwise, each figure here is from one run of 9 to 25 s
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

# After the data path was rebuilt

## The question for separate machines

Bytes now land once on a host, batches are cut by their size, and bins travel beside their summary. All of that has run only on one machine and in the simulator.
One machine has no network between a piece and its copies, gives every log node the same disk and memory, and cannot hold four instruments at full rate beside
sixteen hosts' worth of TLS. The simulator has no CPU time. So only separate machines can tell:

1. Is the new path exact there, and how does its wait compare with the probe's while hosts are paused?
2. Does a hot bank that moves still cost seconds?
3. How many bytes does an event take on the network, and which step is now the longest?

The smallest cluster that loads each host as the facility does is 16 hosts and 4 generators of 8 cores.

## First answers

On the first set of machines the sixteen hosts [never started](bugs/handshakes-drown-etcd.md), which one machine could have shown had we tried four full instruments on it.
Eight of those hosts did, at 388e4638. They kept up with all four instruments, which 14da856 had not, but with a p50 of 114 ms and a p99 of 1,839. The probe on sixteen had 22 and 104.

The second set, at d1873c48 with that mended, was so noisy that the probe fell 26 s behind for two instruments. Each row is one run of 30 s, in this order:

| load | the median instrument's p50 | the worst p99 | to the picture | bytes an event |
| --- | --- | --- | --- | --- |
| No faults, and the machines' first run | 367 | 1,977 | 4,111 | 13.0 |
| Pauses | 444 | 2,303 | 4,716 | 13.2 |
| The probe, with pauses | 6,796 | 26,480 | | 10.2 |
| Pauses, and 80% in a bank that changes every 3 s | 435 | 2,099 | 2,741 | 13.4 |
| No faults | 152 | 724 | 1,412 | 12.0 |

Every frame equalled the ledger. In the second row three audits were still pending 12 s after the run. The hot bank cost nothing that this noise lets us see.

In the last row, the pieces' three copies were 9.4 of the 12.0 bytes. Bins were 2.2: from nodes to the root, from there to three log nodes and the gateways, and from the log to the
gateways again and to the second root. So 10 bytes need fewer copies or smaller events, and not only tidier bins.
Log nodes took 13.3 of the hosts' 49 cores. Most slow frames waited for one bank's pieces to be saved.

## The question again

The second set could not compare Halvard with the probe, since the probe itself failed there. Since then gateways read bins only once, quiet sources use fewer shares, and
the archive takes over frames' files. What are the ratios to the probe over three alternated runs with pauses, what do a hot bank and a hot strip cost, and did the bytes fall?
The cluster is the same size.

## Second answers

The third set was steady, and its figures are in [earlier-facility-figures.md](earlier-facility-figures.md#sixteen-hosts-at-9d91c02c). With pauses, the median run's p99 was 2.1 times the probe's, and the usual wait 2.5 times.
14da856 had 2.6 and about 2 with whole pulses, on other machines. So the new path is no quicker there, though it takes 44 cores for 53.

| | 14da856 | now |
| --- | --- | --- |
| 80% in one bank, p99 in ms | 2,696, fixed | 750, moving |
| The picture after its frame, p99 in ms | 301 to 1,714 | 85 |

- Gateways took 8 MB/s from the log instead of 70. The bytes without faults went only from 12.0 to 11.8.
- Of a usual wait of 89 ms, 43 pass before ingest and 26 in the log. The probe's first step takes 18. Fewer hops there are the next thing to try, with `alternatives/source-sends-two-copies.patch`.
- With the hot bank, nodes fetched 272 MB/s from log nodes, against 35 to 44 with even traffic, and with the strip 239. A node should find its pieces in its own host's memory. [pieces-reach-their-folders.md](pieces-reach-their-folders.md) says why these did not.

## The question of power loss

The rebuilt path keeps a host's bytes in shared memory, syncs them once, and lets the archive take the log's files over. On one machine a killed process loses no
unsynced write, and all hosts share one page cache. Does every acknowledged event survive when separate machines really drop their unsynced writes, one, two and all at a time?
The independent check answers that at a low rate, so six hosts and one client of 4 cores each are enough.

The check needs a host's own client file, so the client became a seventh host, which was spared. At d0987bbf it played 3 M events/s for 210 s, with the seed 8102.
Power was cut eight times: of one host three times, of two and of four once each, and of all six three times, once only 9 s after they had been started again. Two hosts were cut off, one of them one way.

Every bin of its 689 M events and 15 runs was exact, no acknowledged batch was lost, and `archive check` found two copies of everything. The slowest frame that `status` still listed took 7.9 s, of which the hosts were dead for 4.
The check's verdict was still a failure: before the first fault, one frame waited 0.28 s. The check's own sources had held its batches for up to 0.21 s, on a machine with five runnable threads for each core. Four cores are too few for the checker.

## The question of the whole facility

Twelve instruments have not run on separate machines since the path was rebuilt, and placement above 16 hosts has changed since. One machine cannot carry their 480 M events/s,
and sixteen hosts do not reach that placement. Do 48 hosts start, keep up and count exactly with a hot bank that moves, while machines are paused, are cut off and lose power?
How does their wait compare with the probe's, and does the hot bank still cost more than even traffic? That takes 48 hosts and 12 generators of 8 cores, for about a quarter of an hour.
Each host is loaded as in the test on sixteen, so that one is not repeated.

## Answers from 48 hosts

The figures, at f0e59404, are in `docs/performance.md`. All seven runs started, kept up and equalled their ledgers, with 14.4 G events each.
A trial of 48 hosts on one overloaded machine beforehand had started, but its generators could not join in time, so it showed little.

| with pauses, the median of three runs | 6e8610e, whole pulses, other machines | now, packets |
| --- | --- | --- |
| The worst p99, ms | 803 | 428 |
| The probe's | 74 | 109 |
| The median instrument's p50, ms | 56, with all kinds of fault | 89 |
| Bytes an event | 11.1 to 11.4 | 12.2 |
| The hosts' cores | 161 to 166 | 159 |

**So rebuilding the path gained nothing that these runs can show on separate machines, and the usual wait is longer:** 3.2 times the probe's, where it was about 2.
With cuts and power loss the p99 was 829 and 545 ms, where 6e8610e had 140 to 572 with even traffic. The old program did not run on these machines, and the load differs, so this is no controlled comparison.
That comparison, with `--packets=` on both sides, is the first thing to do next.

- Of a usual wait of 95 ms, 50 pass before ingest, where the probe takes 14, and 26 in the log. Folding and merging take 5. Neither of the first two steps was shortened.
- The hot bank's one run with pauses had 461 ms. That is 1.08 times even traffic's median run, but 1.26 times the even run with the same pauses. It was 3.4 times on sixteen hosts.
  Two things changed since, and were not measured apart: [pieces reach the hosts that fold them](pieces-reach-their-folders.md), and the generator reuses its memory. The second changes the load and not the product.
- Nodes still fetched 238 MB/s with the hot bank, against 82 to 111 with even traffic. For each instrument that is 20 MB/s, where it was 68.
- Log nodes took 38 of Halvard's 79 cores, and archivers 14. Archivers fetched 380 to 590 MB/s from log nodes.
- Each of the last two runs had five faults: two losses of power, two cuts and a pause. The report counted 13 and 10, and 11 in the run with none, because it also counts a host that is merely slow.
  One host was started again 4 s before its run's end, and was not ready by then.

# The release and the rebuilt path on the same machines

## The question

Is the rebuilt path slower than 14da856 on separate machines? The two have never run on the same ones, nor with the same load. One machine cannot say, since there the new path wins
by saving cores, and hops cost nothing. Which step does the usual frame spend its time in, by clocks that have been set to agree? And what do three loads cost that have not
been measured on today's code: a hot bank, 10 s without sources, and one instrument at 160 M events/s from four machines?

Sixteen hosts and four generators of 8 cores are the fewest that load each host as the facility does. They are needed for about 25 minutes: three alternated rounds of 14da856 with whole pulses,
today's program with whole pulses and with packets, and the probe; the three loads; and a build that notes the time of every message and sync.

## The answers

The figures are in `docs/performance.md`. **The rebuilt path is neither quicker nor clearly slower there.** Its three rounds were worse than, equal to and better than the release's, while the release's three were alike.
We do not know why it improved from round to round. Both programs wait 2.5 times as long as the probe, so the "about 2" of the release came from other machines, where the probe was slower.

Each machine's clock was set to the first one's before each run, to about 1 ms. These are the median instrument's p50 in the median run, in ms:

| step | 14da856 | 10176984, whole pulses | in packets | the probe |
| --- | --- | --- | --- | --- |
| Source to ingest | 26 | 25 | 25 | 13 |
| The log, until the last node has its window | 15 | 14 | 12 | |
| Folding and merging | 4 | 6 | 4 | |
| The summary's commit, to a gateway | 5 | 8 | 8 | |
| To the viewer | 2 | 2 | 2 | |
| Then the picture | 26 | 12 | 12 | |

The 3 ms more for the commit are probably [early bins](early-bins.md): 1.7 MB leave the root's host just as the summary's answers are due. They buy 14 ms for the picture.

### Where the usual wait goes

[A patch](alternatives/note-every-message.patch) noted every message and sync for 2.5 s of a run without faults, whose p50 was 58 ms.

| step, in ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Sorting a bank's pulse | 1.1 | 2.1 | 3.9 |
| The same for the source that has all eight banks | 9.5 | 11.4 | 12.9 |
| A piece of 137 kB, from the source to its relay | 2.9 | 4.8 | 7.5 |
| From there to another keeper | 3.3 | 6.7 | 14.7 |
| Its sync | 2.6 | 7.4 | 23.7 |
| The receipt's way back | 1.4 | 3.3 | 6.7 |
| From sending a piece to its second receipt | 9.8 | 13.6 | 19.1 |
| From ingest's record to one node's window | 8.6 | 12.3 | 18.0 |

**No one step is the bottleneck. A frame takes ten hops and three syncs in a row, and twice waits for the slowest of many:** of 17 pieces, and of 40 nodes. So it pays about each step's p95, where a hop's p90 is twice its median.
The probe folds a piece where it lands, while its record is still being saved, so it has one such wait. Only that would close the gap, and it is a new protocol.

**Wrong guesses.** We expected the stripes' own files to matter, since they grow with each sync: such a sync takes 2.1 ms at p50 and 6.1 at p90, against 1.6 and 3.3 in the shared journal. But with all data in memory the p50 was 55 to 69 ms.
With CUBIC, and no slow start after idling, it was 54 to 64. Each was one run of 20 s.

The release's hosts took 47 cores and the new path's 52. Archivers went from 2.5 to 4.2 and log nodes from 11.5 to 12.9, while nodes fell from 3.4 to 3.0. The disks got 53,000 writes and 9,300 reads a second, against 40,000 and 2,600, for a quarter fewer bytes written.
About a quarter of the messages between machines are to or from archivers, each of which follows every detector for its spare stripes. The probe sends 63,000 packets a second, the release 132,000, and the new path 139,000.

### Where the longest waits go

Nearly all are a run's first half second, or the one or two windows after a pause begins. Such a window waits for up to three hedges in a row:

1. A piece whose relay is paused goes again after 40 to 50 ms.
2. The root asks a stand-in for the paused node after about 30 ms.
3. The stand-in may then ask the paused host's own log node for the records, and wait 26 ms more.

A paused ingest costs 100 to 200 ms in place of the first. With the hot bank, stand-ins took 250 to 480 ms, three times in one run.

### What went wrong in the test

The machines agreed on each run's start by asking the first of them. One batch asked while the last batch's answers were still being given, and was lost, at the cost of two minutes.
In the first round the hosts were stopped 8 s after the load. Nodes were then still fetching for their replays, at 15 MB/s in the run that we looked at, and five audits of eight had not ended. The release's had, within about a second, after the same pauses.

## What to try next

None of this has been built or measured.

1. **A stand-in should not ask the host that it stands in for.** `log::home_seat` and `Fetcher::keepers_in_order` pass over a stream's or a stripe's first node, as if the late node were beside it. But nodes sit beside all three keepers, and a hot bank's
   folding host is the third. `Layout::folding` names the right host. In the one stand-in that we traced, that would have saved 26 ms of 137.
2. **A fetch from a silent keeper should cost no budget, and a hot bank's nodes should keep their links ready.** Such a stand-in fetches about 15 pieces a window from hosts that it has yet to dial. We suspect that the handshakes make all of them late, which
   uses up its 32 duplicates, so that a piece that was asked of the paused host then waits 125 ms for each new one. No trace of a hot bank has confirmed that.
3. A source with 40 M events/s could sort a pulse's packets as they come, or on several threads, for up to 9 ms.

A run's p99 is too noisy to show such gains. The longest wait in the log's step around each pause is steadier, with 24 samples a run: its mean was 51 ms for both programs, and 106 with the hot bank.
