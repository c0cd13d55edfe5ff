# The independent check

## The problem

The simulation, the end-to-end tests and `halvard recount` all grew up beside the code that they
test. A wrong belief that they share with it would pass them all, and a recount cannot see what the
log lost. So `tests/independent` was written from the design and the user documents alone. The
product's source was opened only to explain a failure.

## Method

The check plays every source itself, through `halvard send`, and keeps each batch with its outcome.
It bins those events with its own numpy, and compares every bin that six viewers were shown. Its
[README](../tests/independent/README.md) lists each promise with its check.

- **Its own sources, not the generator.** They send what the generator does not: ids in gaps and in
  other sources' banks, flight times on bin edges, negative and 2^31 - 1, and three open pulses. They
  resume from a cursor. Python holds them to modest rates, so `--generate` covers the full rate, by
  counts and readings only.
- **It waits for the frames to catch up after each fault,** so a slow recovery has one cause. `storm`
  is the opposite: about ten overlapping kills and pauses a second.
- **It spoils its own record** in ten ways, such as one count moved to the next bin. All ten were
  caught, on seeds 1 and 31.

## Runs

All were on one 32-core machine that other work kept at a load of 50 to 190, with one shared disk,
and mostly four or five at once. They span the commits from e6a92a0 to 5288107.

| seeds | instrument | events a second | faults | which | result |
| --- | --- | --- | --- | --- | --- |
| 1, 3, 4, 34 | odd | 0.1 M | 177 | shuffled; 34 without stand-ins | passed |
| 32, 41 | middling | 0.1 M | 160 | shuffled | passed |
| 2, 5, 6 | both | 0.1 to 0.2 M | 203 | shuffled | exact; the check's mistake 1 |
| 31, 40 | odd | 0.1 M | 177 | shuffled | exact; each late once |
| 7, 8 | odd | 0.03 M | 6 | six roles paused for 60 s | passed |
| 9, 16 | both | 0.03 to 0.3 M | 4 | sources silent for 40 to 120 s | exact; the bug, mistake 2, and 9 late once |
| 9 again | odd | 0.03 M | 1 | a detector silent for 120 s | passed |
| 10, 11 | both | 0.1 M | 21 | storms | passed |
| 12, 13, 21, 22, 23 | both | 0.1 M | 93 | mostly everything killed, with a disk empty, old or damaged | passed |
| 20 | odd | 0.1 M | 36 | sources closed, killed, jumping, with wrong clocks | passed |
| 30 | odd | 0.1 M | 25 | pauses without stand-ins, lost quorum | passed |
| 33 | middling | 8 M, generator | 29 | shuffled | exact; late before the first fault |
| 14 | powder | 0.5 M | 4 | shuffled | passed |
| 24, 25 | powder | 40 M, generator | 8 | shuffled; everything killed | exact; late after the full stop |
| 26 | powder | 40 M, generator | 1 | everything killed | passed |

That is 945 faults in 30 runs, with no lost or doubled event, no wrong bin, no wrongly complete frame
and nothing going backward. One more run was ended unjudged because the disk was filling.
`interface.py` passed its 49 steps at the first and the last commit. The check grew as it went, and
only seeds 33, 40 and 41 had every check.

**Repeated on the final source.** At c1a0263, the unchanged check passed with new seeds, at 0.1 M
events a second and a load of about 10 to 40. Seed 101 (odd, 89 shuffled faults), seed 102 (middling,
81) and the 49 steps of `interface.py` ran side by side, once each. Seed 105 (middling, 91 faults)
killed and paused seven roles in turn, and silenced sources; a first start of it ended unjudged on a
wrong source name. Its 48 faults of a worker, node, log node or gateway gave one partial frame: a
window waited 299 ms during a log node's pause, which was not traced.

## Findings

**One bug.** A run that is started and stopped while the timing system is idle or silent has no
pulses. It became the newest run, and every view of it was refused with "has no such binning of a
histogram 'image'". The gateway now shows it as empty, and `python/tests/test_instrument.py` tests that.

**Catching up after a full stop needs spare disk bandwidth.** At 40 M events/s:

| seed | down for | disk | longest wait after `ready` | live again after |
| --- | --- | --- | --- | --- |
| 24 | 8.5 s, and one log disk damaged | shared with four other runs, 90% full | 12.2 s | about 20 s |
| 25 | 6.0 s | others reading 1.2 GB/s | 8.9 s | 14 s |
| 26 | 2.8 s | others reading under 0.3 GB/s | under 5 s | 1.8 s |

The first two miss the 5 s of promise 4. The time went before the acknowledgement: for 10 s or more
the backlog was saved no faster than real time, and frames mostly followed within a second. Three
replicas, the archiver and 200 workers that rebuild with cold caches all share the one disk then. In
run 26 the log nodes read 2.8 GB back, where the run had 1.7 GB of events. Holding rebuilds back
until the sources have caught up might help, and was not tried. The three runs differ in both outage
and disk, so they do not tell those causes apart.

**Five other late frames look like the machine's.** The limits were left as they are.

| seed | late | evidence |
| --- | --- | --- |
| 9 | 0.29 s with no fault | One window, with 0.3 s in the log's commits, at a load over 100. |
| 25 | 0.25 s with no fault | The disk was busy, as above. Not traced further. |
| 31 | No frame for 0.53 s while a node was paused | Acknowledgements took up to 2.6 s too, at about the time when 22 GB were deleted from the disk. |
| 33 | Up to 0.86 s with no fault | Commits took 100 to 200 ms while four clusters started at once. |
| 40 | 0.27 s with no fault | The same slow commits, in the same seconds as in 33, which was another cluster. |

**The check's own mistakes.**

1. It took the closing line of `halvard send`, which sums up refused batches as documented, for a
   failed source. Every batch's outcome is judged by itself, so that line is now ignored after a
   sign-off.
2. A 120 s backlog took 24 s to correct. Each batch was acknowledged 10 ms after it was written: the
   check was making the events as it sent them. With the backlog encoded beforehand it takes 1.6 s.

## The SANS2D test

`tests/nexus` names the run's two banks by their first detector id, where the known answers say
`detector_1` and `detector_2`. Mapping the file's events through the spectrum table with numpy gives
176,714 events for the ids from 1100000, and 60,364 for those from 2100000. The test pins each count
to its own bank, so swapped banks fail it. Neither file says which bank has which of the two names.
