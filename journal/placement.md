# Placing every role from one list of hosts

## The problem

At c06fc0c an operator wrote eight lists and three counts, and the order of each list decided what ran
where. Stripes add conditions that nobody could meet by hand: a stripe's nodes must be on the host of its
first copy, and an instrument's stripes on different hosts. A changed number of log nodes restarted every
process but etcd. The ports allowed 300 log nodes and 50 archivers, and the facility has 480 machines.

Landed in 1794c36 and fd777e3. Options without figures were not built. Each fails on a case that is given with it.

## Where a stripe lives

- **Deal in turn.** One more host moves nearly every stripe, and a stripe's archive follows it.
- **Rendezvous hashing.** No state and few moves, but 40 stripes on 48 hosts then collide, and the
  hosts' loads follow a Poisson distribution around 10.
- **Keep the last places, and move a unit only if that lowers its cost (taken).** The cost is, in order:
  others of its instrument on the host, etcd there, others in the rack, and the host's load. Each move
  lowers the sum, so the result is a fixed point, which is what lets hosts ask whether a record fits
  their file. The record that hosts already exchanged for disks now has every role.

`placement_test.cpp` holds the bounds, for twelve instruments of 200 workers. From 48 hosts, the part of all archive copies that moves is under 2/49
with one host more, under 1.3 × 12/60 with twelve more, and under 1.5/48 when one replaces another. The
least possible is 1/49, 12/60 and 1/48. The rest comes from neighbours in the ring that change.

Below 40 hosts the number of stripes grows with the hosts, and their shares shift. A stripe's archive goes
by its number, so the number keeps its host and the nodes move. Nodes have nothing on disk.

Streams' seats were a hash modulo the number of log nodes, so one more host moved every archive of frames.
They now sit with a stripe or a root, which are even and stable already.

Ties first went to the first host by name. All 24 roots then stood side by side in the ring, and the copies
of their frames overlapped: `check` gave 96 to 168 MB/s of log writes a host. Breaking ties by the golden
ratio around the ring gave 100 to 160.

With more stripes than nodes, an even cut put stripes across two nodes, and so across two hosts. A random
walk of hosts coming and going found that. The widest stripe is now halved.

## Racks

Sorting the ring by position within the rack needs no state, but one host fewer shifts its whole rack, and
unequal racks leave a run of one rack whose copies all fall on one host. So the ring is stored, and a log
node is inserted where it parts most pairs of one rack. Copies skip a neighbour of their own rack, which
only matters when the racks are too few or too unequal. [One rule](one-rule-for-racks.md) later replaced each role's own.

## A host that leaves

Records name log nodes by number, and a recovery needs an answer from each member of the last quorum.

- **Drop the number.** Then a recovery may wait for ever for a node that will never say that it lacks an entry.
- **Run it on another host as before.** That host has twice the load, and may hold two copies.
- **Run it on another host, empty and outside the ring (taken).** It answers as a replaced disk does, which
  every protocol already handles, and its neighbours take its streams. The price is two idle processes for
  each host that left without a replacement.

Draining is the same step out of the ring, taken while the disk is still there. So it needed no mover of its
own: archivers already copy a stream to its keepers, and log nodes replace a lost member of a segment.

An etcd member that moves starts empty, so only one may move at a time. A first version let the placement
itself part two members that shared a host. That was no fixed point, could not help three on one host, and
did not ask whether the others worked. It is now an order, which `reload --all` gives while all three work.

A lost host is declared by the operator. Spares cover for it meanwhile, and a timeout would move terabytes
for a reboot.

## Without restarts

Passing a shared roster to every role would have touched most constructors, and crossed threads. Instead a
roster carries a function that gives its successor, and each holder's copy asks it once a second. An archiver
whose streams change closes and opens its directory within its process, because its background work shares
the list of streams. It is not on a frame's path.

Hosts reload one after another, so an ingest may meet a receipt from a log node that it has not heard of. It
takes the number from the name, and does not look it up.

A source's file is not rewritten. It asks an ingest, a log node and a gateway for routes when it has to dial
one again. `halvard up` has the record too, but then sources would need one more port on every host.

With real processes on 48 loopback hosts and one instrument of 40 nodes at 4 M events/s (one run, exact):
a 49th host took 6.7 s to reload everywhere and restarted nothing, and draining the leading root's host
took 23 s, most of it waiting for the log to release its pieces. A changed layout makes a source open again,
which it may do at the other ingest.

## What grew with the square

| what | was | is |
| --- | --- | --- |
| Log nodes' and writers' links | To every log node | To a stream's eight followers |
| Streams that a log node tracks and reports | All | Those that it follows |
| Listing the chains in etcd | Each log node, every 2 s | 16 log nodes' worth in all |
| A repairing log node's links | To every archiver | To the stream's three |
| A host's questions when it starts | To every host | To eight, and to all only if most are silent |

`scale_test.cpp`, with 24 streams that each take an entry a second:

| log nodes | links | messages/s | values/s from etcd | streams in reports |
| --- | --- | --- | --- | --- |
| 48, all following | 3,456 | 7,344 | 576 | 1,152 |
| 480, all following (by the formula that fits the row above) | 241,920 | | 5,760 | 11,520 |
| 48 | 1,236 | 2,904 | 192 | 192 |
| 480 | 1,702 | 3,836 | 192 | 192 |

[log-links.md](log-links.md) had kept the writers' links, lest a takeover need a handshake or ask other nodes
than the model does. A standby still links to its streams' followers beforehand, and to the model a node that
is not asked is one that is silent.

A fixed eight failed two older tests, which lose eight and nine of twelve nodes. The followers now reach
further down the order while fewer than four of them may be alive, and such links lapse when not needed.

The price: at 480 hosts a log node lists etcd once a minute, so an etcd that was emptied gets an idle
stream's chain back that much later.

Links for pieces are bounded by a source's stripes, and not by the hosts. In the run above they were many: a
log node had 134 connections on average, and an archiver 79. Gateways and `status` ask each process once. A log node still lists all chains when it starts.

## Removing any instrument

An instrument's place in the file decided its ports, its gateways and its third copies, so only the last could go.

- **Keep the order in the places.** The operator would write nothing. But a new host, `halvard check` and a firewall's author have only the
  file, and would each work out other ports.
- **A `number` in the file (taken).** Only the instrument after a gap needs one, and the refusal gives the line to add. One machine has no fixed ports, and needs none.
