# From one machine to 71: what broke at each size

The figures that stand are in `docs/scaling.md`. This is how we got there. Nothing below ever cost a
count. Every failure was a loop in which the remedy for lateness made more lateness.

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

## What is next

- We could not get the machines for 12 × 40 M events/s.
- A reader subscribes at every log node, so links grow as processes × log nodes. It should keep only
  its stream's three, and ask the others when those fail.
- Handshakes belong off the log node's main thread, or should resume sessions.
- At low rates the frame stream is a large share of the bytes, since a sparse bin costs about as much
  as half an event.
