# An hour's silence (not mended)

The aim is the last correction within 5 s of an hour's silence of every source, at 1 M events/s.

## The roofline

The hour is 11 GB, 2.4 M entries on 11 streams, and 36,000 windows. Three copies and two archives are 55 GB. At 2 GB/s one disk needs 28 s for those, and
11 s for the two copies that windows wait for.

## What limits it

A generator that begins 200 s in the past gave powder, with 8 workers and 4 nodes, such a backlog. The data was on disk, and the load was 12. It was live after 5.5 s.
Each thread's time came from `schedstat`.

| stage | its busiest thread, s | scaled to an hour, s |
| --- | --- | --- |
| Each of three log nodes | 4.5 | 80 |
| An ingest | 2.9 | 53 |
| The leading root | 2.2 | 39 |
| An archiver, a node | 1.0, 0.9 | 17, 16 |
| A gateway, a worker | 0.5 | 9 |

So the limit is a log node's thread, at about 32 µs an entry. It was 93% busy in a profile. The earlier finding that no thread was full came
from a loaded machine: at a load of 80, that thread ran for 7 s and waited 25 s for a core. No window of flight or credit was the limit, and frames followed
acknowledgements within 0.2 s.

The profile is flat. Two fifths are in the kernel, and a fifth in `malloc`. By caller, a third takes messages in, and a quarter serves readers.

Several pulses in an entry would relieve the first two rows. The root's 1.1 ms for each frame would then hold the hour at 39 s, so 5 s also needs
one frame for many windows, which changes what viewers are promised. Neither was built. Shares are cut by blocks, deletion strips whole entries, and a
source does not know where runs end, so the fold, recount, export and deletion would all change.

## Tried

After 60 s at 4 M events/s, in memory. The machine's load was 70 to 130, so only the seconds of CPU say anything, and even those rose by half with the load.

| build | all log nodes | generator, as a gauge of the load |
| --- | --- | --- |
| c06fc0c | 10.0 | 9.9 |
| b016cdc | 16.3 | 12.3 |
| With the source's sends gathered, and one delivery to readers for each sync | 15.3 | 11.4 |

The ratio to c06fc0c is about what a third copy and a second archiver's reads would cost. `alternatives/inline-backlog-two-copies.patch` puts both
off again without a rush's state: the writer leaves one node out while over 64 entries of events are uncommitted, and a node that gets such entries has archivers and repair give way.

After 30 s, its log nodes took 12.6 s against 10.4 without it, with generators at 8.4 and 6.9. So it showed no gain, and was left out. Two of its tests fail and show a likely cause:
the node that is left out does not learn of the backlog, so it repairs a third of the entries at once, and serves the archiver. To try: say so in `Commit`, as c06fc0c did,
and measure on a quiet machine.
