# From one machine to the whole facility: what broke at each size

The figures that stand are in `docs/performance.md`. This is how we got there. Nothing below ever cost a
count. Most failures were a loop in which the remedy for lateness made more lateness.

## One busy machine: the cliff behind the cache

The first fault run at 40 M events/s, on a machine with a load average of 65, had a p99 of 29 s. The
stages showed the time between the log and the nodes. Log nodes kept 2 s of entries in memory. Once the
nodes were further behind than that, each of a stream's readers fetched whole entries from the disk by
itself: five nodes, their stand-ins, rebuilding workers, and two parents that only wanted the watermark.
Nodes were being sent 345 MB/s of a 195 MB/s stream.

- Log nodes keep 10 s, share reads, and drop cancelled ones (`log-node-disk.md`).
- Parents read watermarks from the live end of the log, not from their frontier.
- A lane waits three times as long for a stand-in while most of its peers are waiting too.

Pinned to two cores, the tree then stayed stuck after the load had ended. Parents replaced a feed that
had been silent for 3 s, and each new feed began its reads from nothing. Children now say that they are
working, and a working stand-in keeps its place for 10 s. On a quiet machine the fault run gave 47 ms.

## 56 machines, one instrument: bytes

It came up at the first try, and held 10 M events/s at p99 54 ms. At 40 M/s, with 6 log machines and 5
ingests, p99 was 776 ms: one ingest had three of the eight banks, and each log machine carried over
1 Gbit/s each way. With 8 ingests and 24 log nodes, acknowledgements fell from p99 159 ms to 32.

We suspected BBR, since our traffic is one burst every 17 ms and BBR paces it. That was wrong, or at
least not shown: with CUBIC, acknowledgements had p99 74 ms against 32, in one run each.

With 150 viewers on the generator's machine and log nodes on the 2-core worker machines, p99 without
faults was 113, 237 and 205 ms. We moved 130 viewers away and gave the log 12 larger machines, at the
same time, and got 92, 98 and 78. We do not know how much each change gave.

## Twelve instruments: handshakes

**It did not start at all.** All three etcd members sat at 100% CPU, taking 1,000 new connections a
second each, and no log node ever joined. There were two causes, both harmless over Unix sockets:

- Every worker made a log client when it started, though only a replay needs one. That is 2,400 × 24
  TLS links, each pinged every second. Workers now open the log for the length of a replay.
- An etcd call was repeated every 25 ms until answered, to get past a paused leader. A busy member
  then got 40 copies of each call, each with its own handshake. Copies now thin out as a call ages,
  and a client that has met silence starts slower.

**It started, and collapsed at 2 M events/s each,** with log nodes on the worker machines. It stayed
down for over two minutes after the load ended, because each process dialled a silent log node afresh
every 3 s. That wait now doubles up to 12 s. With the log on its own machines, p99 was 0.8 to 3.2 s.

**It ran at 1 M events/s, until a machine lost power.** A paused worker machine and a cut-off log
machine went unnoticed. Then the machine with 12 of the mergers went, and frames stalled for up to a
minute. Sources reported healthy log nodes as silent. Our reading: shares moved, so hundreds of
workers missed a window or two. Each began a rebuild at once, and a rebuild dials every log node twice,
for the snapshot and for the log. The handshakes ran on the log nodes' main threads and made more
windows late, which made more gaps.

A rebuild is never urgent, so it now waits for 1 to 5 s without a new gap. The same two power losses
then gave p99 86 to 212 ms, with a longest wait of 444 ms. We did not profile the collapse itself, so
the evidence for the cause is that this one change removed it.

On those 71 machines, most with 2 cores, the facility then held 3 M events/s an instrument, with p99
194 to 313 ms. One instrument also survived every machine losing power at once, and the replacement of a
destroyed log machine. Those two were not repeated on the machines below.

## 22 machines, four instruments at 40 M events/s: the network has zones

Events had shrunk to 3.1 bytes, and readers linked only to their stream's three log nodes.

**Log nodes were dealt streams by count.** A one-bank instrument weighed as much as one of twenty banks.
By arithmetic on the facility file, the busiest of 24 log nodes would carry 96 M events/s against a mean of
60. Dealing by shares, heaviest first, gives about 68.

**An instrument with one source saved only 22 M events/s.** We suspected the source's window of bytes in
flight, and then BBR. CUBIC changed nothing. `iperf3` between all pairs showed two zones, with 0.5 Gbit/s
on a connection between them and 2 within. With its panel split into eight sources, the same instrument
held 40 M events/s at p99 116 ms. For the figures that stand we left the facility file's sources alone,
and placed the heavy ones within a zone.

**Waits had a tail that began about 10 s into each run.** Plain TCP bursts, without Halvard, had it too. Of
44,800, one took over 100 ms before 10 s, and 228 in the 20 s after. With CUBIC on those connections it
was 6 and 219. Ten seconds is BBR's interval for probing the round trip, so we take it for the tunnel's
own BBR, which we could not change. A window waits for the slowest of many links.

## 60 machines, 12 × 40 M events/s: leaving too soon

It kept up at the first try, with p99 119 to 1,207 ms. But in 33 s without a fault, sources left their
ingest 192 times after 50 ms of silence. Each move resent a backlog to an ingest that had its own load,
perhaps in the other zone, and the source stayed there for 30 s. One run of 33 to 36 s each:

| when a source leaves | moves | instruments with p99 ≤ 250 ms | worst p99, ms |
| --- | --- | --- | --- |
| After 50 ms of silence | 192 | 5 | 4,431 |
| After 550 ms, as a bound on the gain | 0 | 9 | 388 |
| After 20 ms more for each MB | 35 | 6 | 7,238 |
| Not while TCP has had an acknowledgement within 60 ms | 65 | 3 | 10,743 |
| The same, within 300 ms (a cluster's first run) | 57 | 0 | 15,934 |
| **After 12 usual acknowledgements, or 40 ms for each MB** | 8 | 7 | 2,373 |

Asking TCP (`alternatives/source-asks-tcp.patch`) looked best on paper, since it tells a slow network
from a paused process. In most moves nothing was unacknowledged, so it had nothing to say. The rule that
won keeps the wait short where saving is quick, as on one machine. Its first form also slowed the pings,
and failed the test of an ingest that is cut off from the log; now only the decision to leave waits.

The worst instrument in the last row was imaging, which later runs showed to be limited by the generator:
one thread drew and sorted 4 M events a pulse, and was 100% busy. It now draws the next pulse on another
thread. Its p99 went from 939 ms to 476 and 431.

## The same, with machines failing: everyone dials every archiver

The first run of two minutes collapsed at the third fault, with waits of 80 s, and we ended it before
every source had caught up. The meters' records showed the order:

| seconds | what happened | archivers' cores | archive to readers, MB/s | log to nodes, MB/s |
| --- | --- | --- | --- | --- |
| 60 | No fault yet | 3 | 0 | 1,434 |
| 75 | 10 s after a worker machine was paused | 18 | 127 | 1,550 |
| 93 | After another lost power, and a log machine too | 37 | 480 | 4,613 |

Two things met. Log nodes kept only 768 MiB each, which suits three that share a disk, and is under 4 s
here. That was divided equally among 50 archivers, so a heavy stream kept less. Every rebuild therefore
went to the archive, and a reader that goes there dialled all 50 archivers. The archivers shared machines
with the generators, so sources slowed, more readers were late, and late readers asked one replica after
another for the same bytes.

A reader now asks its stream's own archiver first. Log nodes with a machine each keep a quarter of their
limit, divided by the streams' shares. We also raised that limit from 6 GB to the default 16, all at once, so
we do not know what each change gave. Under the same first five faults, archivers peaked at 6 cores and
the log sent nodes at most 1,834 MB/s. In the next full run, ten instruments had p99 144 to 207 ms in the
quiet minute, the other two 379 and 939, and the longest wait under faults was 4.1 s.

## What is next

- Late readers tripled the log's traffic once the network was saturated. We removed what led there,
  and later the loop itself ([late-readers.md](late-readers.md)).
- A minute after the collapse, with the network idle, two instruments' mergers still said that one bank's
  part was not arriving. We had ended those banks' generators in mid-run, and
  [a bug since fixed](what-storms-missed.md#a-parent-that-blamed-its-children) gives just that.
- A pulse crosses each hop whole. Sending a large one in parts would overlap the hops.
- A source that leaves its ingest takes the next in the list, however busy that is.
- A cluster's first run at 160 M events/s was always its worst. Log nodes touching memory for the first
  time is the likely cause: clearing pages was a third of one's CPU in an earlier profile.
