# A first start that grew with the square of the hosts

## The problem

With two light instruments, 48 hosts took 142 CPU seconds to start, and 96 were not up after 522. The hosts were processes on loopback addresses of one
busy machine. Two thirds of the profile were in OpenSSL, at 7 ms or so for each link, so we counted `connect` by caller and port. At 32 hosts there were three causes.

| cause | pairs that linked | change |
| --- | --- | --- |
| With an empty etcd, each log node asked every other what its disk holds. | 992 of 992 | Only the first three ask, and any whose disk has a history. If no disk has one, they say so in etcd, and the others wait for that word or for a chain. |
| A survey asked every log node once etcd was 60 ms late, as it always is at a start. Each archiver surveys its streams. | 682 | It asks the others only when the stream's own nodes have answered, and makes 16 new links in a round. |
| A new host asked all others if most of its first eight did not answer. | not counted apart | A host that is still guessing asks eight, since it goes on asking anyway. |

The word in etcd means what a first chain meant before: somebody has heard every node. It is lost with the chains if etcd is emptied.
Nodes now also poll etcd less often when there are more of them.

We first thought of the first node answering the others itself. But it starts its work as soon as it knows, so nearly all would come too late and ask everyone.

## Figures

CPU seconds until every log node runs and both instruments have a leader. Each is one run, at load averages of 80 to 180. The changes were not measured apart,
and the second row also has the [cheaper loop](cost-of-a-message.md).

| hosts | 24 | 48 | 96 |
| --- | --- | --- | --- |
| 14da856 | 64 | 142 | over 522 |
| Now | 39 | 105 | 233 |
| Now, for each host | 1.6 | 2.2 | 2.4 |

`facility_main --hosts 480 --first-start --seconds 15 --faults pause` began its run after 6.0 simulated seconds, with 54 links for each host.
Its frames then had a p50 of 37 ms and a p99 of 49, with three pauses. That is one seed. The simulation has one instrument, no `halvard up` and no CPU time, so it
shows that the protocols take few rounds, and not how long real machines take. It needs 3 minutes and 4.6 GB.

## What is left

- Each host still made 280 to 370 links at a start on that machine, many of them repeated calls to a slow etcd. With full instruments those [stopped a start altogether](bugs/handshakes-drown-etcd.md).
- After etcd is emptied, every node with a history still asks all others.
- Without etcd, the first fresh answer of a gateway among 480 hosts now waits about 6 s for its links.
