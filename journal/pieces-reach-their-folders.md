# Pieces reach the hosts that fold them

## The problem

On [16 machines](facility-test.md#second-answers), a bank with 80% of the events made the p99 3.4 times that of even traffic. Nodes fetched 272 MB/s, of the
285 that hot banks sent. Sixteen hosts on one machine's loopback addresses showed it too: 36 to 76 MB/s of one bank's 92, and the more the busier the machine was.

## The cause

The sender ranked a stripe's hosts, and then gave the last copy to the folding host only if the third keeper had come out last. That holds while all
hosts are equally quick. Real hosts' order changes all the time, and a spare often takes a keeper's place.

The simulator's 1.21 was measured with `--slow-hosts 0`, where the order hardly changes. With its usual three slow hosts it did fetch, but printed that only
as a message type under `-v`. It now prints fetched bytes. It still shows little of their cost in time, since it has no CPU.

## What was built

1. The folding host takes the third keeper's place *before* the ranking, so it is favoured like any keeper.
2. If the route still leaves out a host that folds the piece, the relay passes it on to that host too. That also covers racks, and two slow keepers in even traffic.
   A node looks on its own host's shelf whether or not the record names that host.

`facility_main SEEDS --hosts 16 --seconds 7 --faults pause`, as means over the seeds. About 8 MB/s of each hot row is the simulator's own: with a tenth of the
events, a quiet bank has fewer blocks than shares, and all go to share 0. Archivers' and stand-ins' fetches count too.

| traffic, seeds | design | fetched, MB/s | hosts send, MB/s | p50, ms | p90 | longest |
| --- | --- | --- | --- | --- | --- | --- |
| Hot, 0 to 3 | Before | 67 | 274 | 74 | 119 | 174 |
| | The first change alone | 38 | 245 | 66 | 97 | 178 |
| | Both | 33 | 247 | 66 | 101 | 195 |
| Hot, 0 to 7 | Before | 78 | 281 | 124 | 372 | 503 |
| | Both | 38 | 249 | 107 | 359 | 498 |
| Even, 0 to 3 | Before | 16 | 287 | 72 | 116 | 169 |
| | Both | 13 | 296 | 86 | 150 | 269 |
| Even, 0 to 15 | Before | 19 | 290 | 97 | 249 | 355 |
| | Both | 14 | 293 | 100 | 250 | 352 |

So the second change gains no time that these seeds can show, and costs 1% more bytes. It stays because with three racks the first applies to only a third of
the pieces. Neither shortens the longest waits. Seed 4 waits over 2 s, before and after: its ingest is paused while [the standby's host is slow](ranking-hosts.md).

With real processes on one machine, at 40 M events/s, log nodes now sent nodes under 5 MB/s, against 36 in the best run before. Those are single runs, and the
machine was less busy in the later one. While it was overloaded they still sent 43, against 76, which we put down to backlogs and stand-ins.

## The long waits had another cause

In the machines' records, the slowest instrument's waits of 400 to 800 ms began when a bank became hot *for the first time*. They were before ingest, and the
generator's machine took a core more for a quarter of a second. The last two changes of bank had none.

**Wrong guess:** links that had carried only small messages start slowly. `alternatives/cold-link-probe.py` shows 20 ms for the first piece at a round
trip of 10 ms, against 6 later, with BBR or CUBIC. A receive buffer that is enlarged beforehand made that 16, and was not taken.

**The likely cause** is the first touch of memory, which is slow on those machines. Each bank's threads had heaps of their own. At 16 M events/s on one busy machine,
the generator touched about 120, 80 and 55 MB at three changes of bank. With one heap, which was [later taken out](bugs/one-heap-slows-the-generator.md), it touched 5, 1 and 0. That changes the load and not the cluster:
a real readout that becomes hot touches its own buffers once. Separate machines have yet to confirm it.

## Where 12.0 bytes an event go

These are from the meters of the first run with pauses on 16 machines. The meters also count hops within a host, so they add up to 12.5.

| hop | bytes an event |
| --- | --- |
| Three copies of pieces | 9.4 |
| Log to archivers: frames, about 0.45, and pieces that missed their keeper | 0.68 |
| Root to log: three copies of bins | 0.67 |
| Nodes to roots | 0.44 |
| Root to gateways | 0.43 |
| Gateways to viewers | 0.30 |
| Log to roots | 0.22 |
| Log to nodes: records and fetched pieces | 0.22 |
| Snapshots, and log to gateways | 0.09 |

Pieces, deltas and viewers alone are 10.1, so no tidying of the rest reaches 10. That needs smaller events, or no third copy, which was not given up.

`alternatives/source-sends-two-copies.patch` stays an alternative. It [does not lower the p99](steps-before-ingest.md), and it doubles the work of the generator's machine, which the longest waits came from.
