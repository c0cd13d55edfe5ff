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

**Repeated later.** At c1a0263, the unchanged check passed with new seeds, at 0.1 M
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

## The second check: links, disks and the full rate

The first check left out cut links, backpressure, slow, full and failing disks, and bins at the full
rate. It also passed a paused leader that nobody replaced, as long as all was corrected afterwards.
A fresh list of the promises, made before reading it, added those, and these: live sums on a
WebSocket, old frames and windows at a restarted gateway, orders for future pulses, long runs,
restarts while the archiver is away, a doubled source, deleting a run, adding nodes, and batches at
the extremes of the packing. The judge now catches 15 ways of spoiling its record (seed 222).

- **The full rate, bin by bin.** The generator's `--events-out` would take 1 GB a second. Instead each
  source draws from a pool of 16 batches, and the judge multiplies. Two equal batches that changed
  places would pass, which the lower rates cover.
- **Syncs, from outside.** With all log nodes but one syncing 300 ms late, no acknowledgement may come
  sooner than that.
- **Cuts are made on the bridge,** by one rule. One rule on each host took up to a second to apply, so
  a cut began as a string of other cuts.
- **The limit of 2 s during a single failure is the check's own.** Promise 4 only asks for 5 s after
  recovery.

### Runs

All ran on one 32-core machine that other work kept at a load of 10 to 110, up to six at once.
"Spread" is 16 to 20 hosts in network namespaces. Rates were 0.03 to 1 M events/s unless stated, and
4 M while a log was being filled.

| commit | seeds | what | faults | result |
| --- | --- | --- | --- | --- |
| 867de1a | 201, 202 | the first check, unchanged | 173 | passed |
| 867de1a | 203, 204 | trials of the new faults | 12 | sound; 204 was ended during its tamperings |
| d91509a | 205, 206 | shuffled; 206 spread | 154 | passed |
| d91509a | 207 | shuffled, spread | 62 | **wrong answer 1** |
| d91509a | 208 | powder, 40 M | 18 | passed |
| d91509a | 209 | log nodes leave and are added | 16 | exact; adding a node was refused (3) |
| 17a8326 | 210, 211, 214 | every fault; 211 spread; 214 a trial | 272 | passed |
| 17a8326 | 213 | every fault, spread | 158 | exact; late (4) |
| 17a8326 | 215 | 120 M, with 4.68 G events in one bin | 4 kills | exact, in the totals and three live sums |
| 17a8326 | 216 | powder, 40 M | 8 | passed |
| 17a8326, 2a250e9 | 212, 217, 218, 219 | shuffled and chosen | 220 | **wrong answer 1** |
| 5ded327 | 220 | cuts of roots and ingests | 20 | exact; two cuts hit no packet (6) |
| 5ded327, 4d85c57 | 221 to 224 | after the fix; 223 spread, 224 at 8 M | 176 | passed |
| 5963eae | 301 | every fault | 103 | exact; the check's mistake (6) |
| 5963eae | 302, 304 | every fault, spread | 316 | exact; late (2) |
| 5963eae | 303, 305, 306 | every fault; no stand-ins; powder at 40 M | 186 | passed |
| 5963eae | 307 | powder, 40 M | 8 | exact; **missed promise 4** (5) |
| df22da7 | 308 | powder, 40 M, to explain 307 | 7 | ran out of time unjudged; late (5) |
| df22da7 | 401, 403, 406, 407 | every fault; 406 and 407 powder at 40 M | 233 | passed |
| df22da7 | 402, 404 | every fault, spread | 316 | exact; late (2) |

**At 24ca370,** with new seeds and a load of 8 to 60:

| seed | what | faults | events | result |
| --- | --- | --- | --- | --- |
| 501 | odd, every fault, a log of 0.1 GB | 103 | 247 M | passed |
| 502 | odd, spread, every fault | 157 | 98 M | passed |
| 503 | middling, 7 log nodes, every fault | 105 | 685 M | **failed:** exact and on time, but one fault did not fire (7) |
| 504 | middling, spread, 540 s | 134 | 77 M | **failed:** exact, but 2.08 s late (2) |
| 505 | odd, no stand-ins, 3 archivers | 70 | 32 M | passed |
| 506 | powder at 40 M: kills, pauses, pairs, a failing disk, the archiver away | 17 | 1,996 M | passed |
| 507 | powder at 40 M: no quorum, everything killed, a storm, an empty disk, a redeploy | 8 | 1,710 M | passed |
| 508 | the fault that did not fire in 503 | 3 | 88 M | passed |

`interface.py` passed its 49 steps at 867de1a, 5963eae, df22da7 and 24ca370. No run lost or doubled
an event, had a wrongly complete frame, or went backward.

**On the final source, f8a7bad,** which fixes finding 2, with the check unchanged. Each ran once, side by
side. The longest wait is that of a window during a single failure, whose limit is 2 s. Each count of
faults includes the closing restart of the gateways.

| seed | what | faults | events | load | longest wait | result |
| --- | --- | --- | --- | --- | --- | --- |
| 504 | the failed run again: middling, spread, 540 s | 137 | 76 M | 6 to 64 | 0.51 s | passed |
| 601 | middling, spread, only `cut_from:merger:node` | 27 | 17 M | 6 to 36 | 0.41 s | passed |
| 602 | the same | 27 | 17 M | 30 to 64 | 0.74 s | passed |
| 603 | odd, shuffled for 400 s, a log of 0.1 GB | 110 | 176 M | 6 to 64 | 0.10 s | passed |
| 604 | middling, shuffled for 400 s | 104 | 57 M | 6 to 64 | 0.24 s | passed |
| 605 | powder at 40 M: kills and pauses | 44 | 2,448 M | about 34 | 0.14 s | passed |
| 606 | odd, no stand-ins: kills and pauses of nodes, workers and mergers | 33 | 11 M | 17 to 36 | not judged | passed |
| 607 | odd, the archiver paused for 35 s with no exemption (6) | 2 | 8 M | 30 to 49 | 0.06 s | passed |
| 601 | **the control,** at 85ae2cd, before the fix | 27 | 18 M | 30 to 64 | 4.34 s | **failed:** exact, but 14 of 26 cuts were late |

`interface.py` passed its 49 steps at f8a7bad too.

### Findings

1. **A wrong answer, now fixed.** A restarted gateway knew only the binnings of its checkpoint's runs.
   Asked for an older window of a rebinned histogram, it answered in the facility file's binning, with
   no counts, and called that complete. A Python `windows()` loop that had fallen behind got 575 such
   windows. The check now ends by asking fresh gateways for 40 old windows, of which 37 were wrong
   on seed 217. The gateway now reads the binning from the log.
2. **A merger that was cut from its nodes, but not from the root, was replaced late. f8a7bad fixes it.**
   It answered probes and passed for busy, so `--spread` failed whenever that merger's host had most of
   the shares. Windows waited 2.06 to 2.14 s in four runs, and on seed 304 for the whole 4 s cut, when
   two of three mergers shared the host. The machine was not the cause: on seed 504 it had 0.4
   threads for each core. Partial frames went on and promise 4 held. Such a merger now
   [stops answering](standing-in.md#a-merger-that-answers-but-cannot-work). None of 53 cuts was then
   late, and 30 of them struck the host with two mergers. The worst cost 0.74 s, with 2.5 threads for
   each core. No run had a saturated network.
3. **Adding a node can change the default shares,** and is then refused with advice. The runbook said
   nothing of that, and now does.
4. **A second failure soon after a first costs more,** because the back-offs have not run out. An ingest
   cut from its sources 2 s after a split cost 2.02 s, against under 0.5 s alone. A root that stops
   hearing usually costs 0.4 to 0.5 s, and cost 1.48 s just after its standby had been cut off. A root
   cut from the log cost 0.36 to 1.39 s.
5. **Promise 4 was missed at 40 M events/s and a load of 70 to 110.** On seed 307 acknowledgements fell
   to a third of the rate for 8 s during a redeploy, and windows were corrected 10.9 s after it. Wake-ups
   and syncs of an unrelated process took under 30 ms, so the disk was not stalled. Seed 308 repeated
   the redeploy, which cost 0.1 s. But it lagged for 22 s after every worker was killed, while 100 to
   230 threads wanted the 32 cores, as they had from a second before that fault. The three log nodes'
   main threads then waited about 2.5 s for a core in each second, between them. So 307 probably
   lacked cores too, but that was not measured in it. Seeds 406 and 507 had the same faults at a load
   of about 50, and passed. The check now records how many threads want a core.
6. **The check's own mistakes.** It cut an ingest from sources that it did not have, which now is not
   chosen. It also expected frames to stay complete while an archiver was paused for 35 s with a log of
   0.1 GB, where holding detectors back is what is promised. The exemption that it then got was too
   loose, and [the third check](#the-third-check-clause-by-clause-and-on-separate-machines) corrects it.
7. **On seed 503 a fault did not fire.** Both paused archivers were ended by a SIGHUP and restarted, so
   the log never filled. That was in the second in which the shell that had started the check
   ended. It was not traced further.

### A wait of 1,011 ms with no fault

`halvard bench small --seconds 3` had once shown that. It did not come again in 477 runs, from
d91509a to c2bc0c2, with a probe syncing 4 kB on the same disk beside them.

| data on | runs | over 200 ms | worst |
| --- | --- | --- | --- |
| the shared disk | 232 | 6 | 588 ms |
| memory | 245 | 0 | 41 ms |

In each of the six the probe's own sync took 87 to 310 ms, and the time was in the stages that wait for
the log. A window needs two syncs in a row, its events' and its frame's, so a disk whose syncs take
0.5 s would give 1 s. Nothing makes a short stall longer: stopping the log nodes, those and etcd, or
everything, for 0.1 to 0.7 s cost at most 11 ms more than the stop in 36 tries. So the disk is the
likely cause, but the one run left no record to prove it.

### Tests that were changed

Every changed or removed line of `tests`, `python/tests` and `model` since 53afbad was read. None
leaves a test weaker.

| change | judgement |
| --- | --- |
| `test_archive.py` sends 1.6 times the events. | Events take that much less room, so the bytes are the same. |
| The archiver's `RefusesToDeleteARunThatHasNotFinished` is gone. | The refusal moved to the command, and `test_archive.py` tests it. |
| `ARunKeepsOnlySoManyEarlierBinnings` makes 47, not 65. | The limit itself was lowered. |
| `Admission` waits 30 ms of simulated time before it reads a stream. | Commit points are now held for 25 ms. The assertions are the same. |
| The log's simulation drew up to 8 nodes, which made 4 and 5 rarer. | Undone for the old seeds. The wider draw has seeds of its own. |
| Its archiver releases no further than it has read. | The real archive cannot hold entries beyond a gap. The judge and the limits are the same. |
| `EveryCpuWritesTheSameBytes` is gone. | Its successor asks the same of the sorted packing that sources now use. |

## The third check: clause by clause, and on separate machines

Each fault that the system must survive was matched with a test of real processes under load. These had
none, or only a weak one, and are now in the deck:

| clause | what there was | now |
| --- | --- | --- |
| Pauses of 60 s | 35 s here, and 60 s by hand | `long_pause` |
| A source paused or slowed; `up` slowed | A source paused for 0.3 s | `paused_source`, `slow_source`, `up_slow` |
| A worker's node gone for good | Only the simulation | `node_gone` |
| A crash loop | Only of a worker | `crash_loop`, of any role |
| A failure while a quorum is lost | A worker's, without etcd | `kill_without` |
| All 200 workers get a new binary | 4 workers, and a copy of the same | `redeploy_new`, `redeploy_broken`, `upgrade` |
| A torn tail | Only a log node's, and alone | `torn`, for etcd and after a full stop too |
| The storage sees no burst of snapshots | Only the simulation | `snapshots_are_spread` |

**The archiver's exemption** looked for the word "full" in the status, which the alarm "It is over half
full" has too, and then excused the whole pause. Now the status must say that events are held back, and
two log nodes' files must be over 2/3 of their limit: they stood at 0.699 when that was first said. It is
asked every 70 ms or so. Only windows from 250 ms before the last "no" are excused.

### Runs on one machine

The load was 15 to 90.

| commit | seed | what | faults | result |
| --- | --- | --- | --- | --- |
| 364a99f | 701 | the archiver paused until the log is full | 4 | sound; **failed** on a tampering that copied the exemption |
| 364a99f | 702 | middling, the new faults | 13 | passed |
| 364a99f | 703, twice | crash loops, kills without a quorum, old etcd disks | 22 | exact; **late** (1) |
| 8ca9e06 | 701, 703 | the same, with the tampering corrected and less polling | 23 | passed, with all 16 tamperings caught |
| 8ca9e06 | 706, 707 | every fault; 707 spread | 151 | exact; **late** (1) |
| 8ca9e06 | 708 | ten roles, a source and `up` paused for 60 s; a source silent for 180 s | 14 | exact; **failed** after the silence (1, 2) |
| 28c1a9d | 706 | odd, every fault, a log of 0.1 GB | 123 | passed |
| 28c1a9d | 707 | middling, spread, every fault | 179 | exact and on time; **failed** (3) |
| 28c1a9d, 955f07f | 708 | only the silence | 4 | exact, and corrected in 1.0 s; **failed** (2) |
| 955f07f | 720 | powder at 40 M: snapshots, a new binary, an upgrade, a torn tail | 5 | passed |

1. **The check's own sources fell behind,** by up to 16 s, and the judge blamed the cluster. Live batches were
   acknowledged within a second of being sent. Every call of numpy waited its turn for the interpreter,
   behind a loop that went through all frames 50 times a second until they had caught up. A shorter
   switch interval did not help, and less polling was not enough. Events are now drawn in other
   processes. A late frame is shown with how late the sources were, and no limit changed.
2. **A `windows()` loop hardly catches up after a long outage.** It got about 10 of the corrected windows a
   second, where 9.3 new ones come. One such window costs 42 ms to fetch, against 6 ms for an old window
   that was never partial, in `small.toml`. All that it got was exact.
3. **Among few workers, snapshots come in clumps:** 9 of 23 within 0.1 s. Each worker waits 94 ms longer
   than the last, but seems to count from when it adds up its deltas, which is 107 ms sooner. Of 202
   with the reference instrument, at most 29 fell in a tenth of the interval.

### On separate machines

At 364a99f, on 15 virtual machines of 2 to 8 cores with a round trip of 2 ms: three for the log, three for
etcd, two for ingests and roots, two for gateways, four for workers and mergers, and one for this check's
sources and viewers. `middling.toml` ran at 6 M events/s, and was judged in every bin. The client's machine
tried each host's port 20 times a second. A fault ends at the last try that failed, so the restart counts.

**Power loss there keeps direct writes, synced or not,** so with the log's usual direct I/O it tests
little. For most power losses the hosts therefore had a preloaded library that refuses `O_DIRECT`, and so used the page
cache. An unsynced file on each disk was empty after every power loss that was looked at. **As a control,**
the library also made `fdatasync` do nothing. That run failed 9 of the 14 checks, among them the sources'
standings. Once it had lost its data, the cluster's status said that nothing was wrong.

| fault | times | longest wait, s | last correction after its end, s |
| --- | --- | --- | --- |
| One machine cut off for 6 s, one way or both | 11 | 0.25 | none left |
| All of etcd cut off; half the cluster; an etcd machine and a root's | 4 | 0.53 | none left |
| Two log machines cut off for 6 s | 1 | 6.8 | 1.5 |
| One log machine without power for 4 s | 1 | 0.08 | none left |
| Two of them | 2 | 5.4 | 1.5, 1.7 |
| Every machine, with the page cache | 4 | 6.3 | 1.5 to 2.5 |
| Every machine, with direct I/O in two or three log nodes | 2 | 5.8 | 1.4, 1.6 |
| A log machine, and an etcd machine, replaced after 45 s | 2 | 0.26 | none left |
| A worker machine gone for good | 1 | 0.11 | none left |
| A cut or a power loss, with a really full disk under a log node, etcd member or archiver | 4 | 0.38 | none left |
| A cut, with every etcd disk at 100 operations a second | 1 | 0.90 | none left |
| A cut, with four machines' clocks a day ahead or behind | 2 | 0.23 | none left |

All three runs passed, with 5.6 G events. The same run resumed after each loss of every machine. The
sources never lost power, and no block was half written. Speeds on those machines vary by up to a factor of 2.

## The fourth check: faults in a rush

At 9aaac02, side by side at a load of 7 to 37. Nothing had struck while a backlog has only two copies,
so `in_a_rush` does. Powder's rates are as measured, since a pool of batches shifts them.

| seed | what | faults | result |
| --- | --- | --- | --- |
| 800 | odd at 5 M, a trial of `in_a_rush` | 4 | exact; **failed:** two faults came after the catch-up, and it now strikes by the backlog |
| 801, 802, 803 | every fault, as below | 291 | exact; **failed** when the machine's disk filled (2) |
| 801 | again: odd, every fault, a log of 0.1 GB | 123 | passed |
| 802 | again: middling, spread, every fault | 179 | passed |
| 803 | again: odd, every fault | 119 | passed |
| 814, 816 | powder at 32 and 43 M: kills, pauses, a redeploy, a storm | 29 | passed |
| 811 | 52 M, during the catch-up: a log node, an empty disk, an ingest, the root | 5 | passed |
| 812 | `--rate` 40 M: an empty disk after it, then everything with one during it | 2 | **ended unjudged** (2) |
| 813, 817 | 31 and 36 M, during it: everything again, with an empty disk | 4 | passed |
| 815 | 42 M, after it: an empty disk | 2 | **failed** (1) |
| 818, 819 | 41 and 43 M, after it: an empty disk, a log node, an ingest | 5 | passed |
| 820 | 38 M, during it: the root | 2 | passed |

Outages lasted 8 to 12 s. Faults during a catch-up struck with the sources 4.7 to 7.2 s behind, and those
after it with 1,700 to 3,500 copies missing. `interface.py` passed its 49 steps. No judged run lost or doubled an event.

1. **After a full stop, a gateway answers before it has found the newest frame.** Frames up to 50 had been
   published. A sum of old pulses came as of frame 45, lacked three windows, and said that it was complete.
   It was exact for the pulses that it named, and that connection had seen no later frame. With `small.toml`,
   a new connection was told "has had no run yet" after 4 of 5 full stops in mid-run, and after none of 5
   kills of the gateways alone. `Stage::ask` waits only for the newest frame that the gateway knows of. This is not fixed in 9aaac02.
2. **Seed 812 filled the disk,** with 46 GB in two minutes, and so held back the three runs beside it. After the
   second full stop its archiver wrote about 130 MB/s and fell behind, and the log nodes grew to 13 GB each.
   By the end it had sent 34 GB to gateways and 7 GB to nodes. That was not the cause: on a busy disk its reads
   [waited for the log's writes](archiver-after-a-full-stop.md). Both are fixed since.

**Tests that were changed** since 364a99f are as strict as before, but for one. The log simulation's readers no
longer start afresh while it waits on an abandoned stream, which is a little weaker. With that undone,
20,000 seeds passed at 9aaac02, and so did seed 1051168, its stated reason, at ea58658.

## The fifth check: fresh answers

Since af77ae7 an answer includes every frame that any gateway had shown, or is a 503. The viewers here had
all sent `after`, which hides a breach, so newcomers now ask each gateway without it. The control is a66b035.
The load was 2 to 30.

| commit | seed | what | faults | result |
| --- | --- | --- | --- | --- |
| control | 900 | full stops, a paused gateway, no quorum | 9 | **56 stale answers**; a first try **ended unjudged** (6) |
| control | 904 | 5 log nodes, spread: also cuts, empty and old disks | 15 | **223 stale answers** |
| control | 815 | powder, `--rate` 40 M, as in the fourth check | 2 | **42 stale answers** |
| control | 905 | `frames_move_away` | 2 | passed |
| af77ae7 | 900, 815 | as their controls | 11 | passed, with all 21 tamperings caught in 900 |
| af77ae7 | 903 | 3 log nodes, spread: the faults of 904, twice | 29 | passed |
| af77ae7 | 904 | 5 log nodes: the same | 29 | fresh; **failed** (7), and passed when judged again |
| af77ae7 | 901 | odd, every fault | 123 | passed |
| af77ae7 | 902 | middling, spread, every fault | 181 | fresh and exact; **failed** (1, 2, 7) |
| af77ae7 | 905, 906, 907 | each finding alone | 14 | **failed** (1, 2, 4) |
| af77ae7 | 908 | closed sources | 9 | passed |

First tries of 902, 903, 904 and 906 ended for want of `nft`. The first of 905 passed, since the judge did not yet count silence.

Of 95,000 requests in 901 and 902, 2,585 were refused. Refusals lasted as long as a lost quorum or a cut, up to
0.5 s after a full stop, and up to 1 s with most log disks full or starved. The last came at most 0.7 s after
its fault. No single failed log node, etcd member, root or ingest caused any.

1. **With only spares holding the frames, nothing is answered,** though frames flow. A survey asks only the
   stream's three preferred nodes until one names others.
2. **A gateway that reaches one log node neither answers nor refuses,** for as long as that node sends it frames.
3. **Waits and loops do not survive new gateways during a lost quorum.** In 75 s without one, `wait_for_run` and loops that
   were behind or new raised `UnavailableError`, waits ignored `timeout`, and `run start --wait` failed. With
   the gateways left alone all carried on, as they did either way in the control.
4. **A gateway that starts without etcd lists no finished run,** with a 200. So does the control.
5. **Without a quorum, `run list` and `runs()` fail,** and so does a sum of old pulses. Neither client offers `stale`.
6. The new Python package fails on an older gateway's `"seq": null`.
7. **Two mistakes of the check.** It allowed no 503 in the cluster's first second, before etcd had answered. And
   `closed_source` ended at the first empty batch, one pulse before the source's last rightful refusal.

| changed test | verdict |
| --- | --- |
| `HandFedGateway` | As strict. With the client's guard against gaps removed, its test fails. |
| `test_overload.py` | Stricter on memory, and weaker on capacity: the probe is now an overload too, so a collapse would lower both sides. |
| The log simulation | Stricter, but 4 of 10,000 seeds failed wrongly: readers started afresh 27 to 43 times in the last wait of 5 s. With that alone undone, 20,000 passed. |

### After the fixes

f492828 answers findings 1 to 5, and 6 is left since nothing has been released. 4d39b47 gives the overload test a
floor, a quarter of the light offer's rate, and keeps the simulation's readers in place for the last wait only.

| commit | seed | what | faults | result |
| --- | --- | --- | --- | --- |
| f492828 | 815, 901, 905, 907 | as above | 137 | passed |
| f492828 | 903, 904, 906, 909 | with the new faults; 909 is 540 s of middling, spread | 173 | fresh and exact; **failed** (2) |
| e458689 | 903, 904, 906 | the same | 75 | passed |
| e458689 | 910 | one log node, etcd member, root or ingest, paused or killed; a root cut off | 28 | passed, with no 503 |

At f492828 the gateway with one log node refused only after 2 s, which is all the silence that the check allows. It now takes 1 s.
Every wait and loop outlasted 75 s without a quorum, with new gateways too, and `timeout=3` took 3.6 s.
The log simulation passed 20,000 seeds, and none of its 1,980,398 surveys fell short.

## The sixth check: slow takeovers

At ee4fda0. Other work raised the load to 110 during 812, 1004 and 1005, and early in 1001 to 1003. Later it fell to 3 to 25.
The control is a66b035, and was not judged. Powder ran at `--rate` 40 M. No judged run lost or doubled an event, or gave a stale answer.

| seed | what | faults | result |
| --- | --- | --- | --- |
| 1001 | odd, every fault, a log of 0.1 GB | 124 | passed |
| 1003 | middling, every fault | 123 | passed |
| 1002 | middling, spread, every fault | 182 | **failed** (1, 4) |
| 812 | powder, as in the fourth check | 3 | **late** (2) |
| 1007 | the same faults, at a load of 15 | 3 | passed |
| 1008 | powder: kills, pauses and a redeploy | 18 | passed |
| 1009, 1010 | powder, in a rush: an ingest, log node, root, archiver, gateway and empty disk | 8 | passed |
| 1004, 1005, 1006, 1013 | `slow_takeover`, with syncs of 0.1 to 4 s | 25 | passed (3) |
| 1011 | full stops, lost quorums and restarted gateways | 13 | passed, with all 21 tamperings caught |
| 1012 | spread: ingests cut from their sources | 13 | passed |
| 1014, 1017 | spread: a gateway paused for 60 s | 5 | **failed** (1) |
| 1015, 1018 | the same on one host, without TLS | 5 | passed |
| 1016 | spread: paused for 20 and 40 s | 3 | passed |
| 1019 | spread: paused for 60 s, beside the control | 2 | only timed, and **late** (1) |

`interface.py` passed its 49 steps.

1. **With TLS, a gateway that wakes after 60 s answers no new connection for 6.4 to 8.1 s,** where the check allows 5.
   The control took 4.7 s, and 5.8 s beside the run that took 8.1.
   About 2,000 connections that newcomers had given up wait ahead, and each probably gets a handshake. The other
   gateway serves meanwhile, and no frame is late. `--seed 1014 --spread --config tests/independent/middling.toml
   --faults long_pause:gateway` repeats it. Since fa57f289 such connections get no handshake, as
   `AConnectionThatWasGivenUpInTheQueueGetsNoHandshake` shows.
2. **A window waited 6.85 s after the second full stop,** with 4.5 threads wanting each core. The archiver caught
   up, and each log node ended with under 0.2 GB.
3. **When all disks are slow, a takeover waits far longer than its syncs.** Windows were corrected within a second of the
   fault's end, so no promise is broken. The 2.5 s limit on a step made no clear difference. These are the waits until every source
   saved again after all ingests were killed, in one to three tries each:

   | each sync | ee4fda0, s | control, s |
   | --- | --- | --- |
   | etcd, 0.1 s | 2.1 | 3.9 |
   | etcd, 0.2 s | 13.2 | 11.6 |
   | etcd, 0.3 s, which is over its election timeout | over 20 | over 20 |
   | log, 2 s | 27.3 | 23.3 |
   | log, 3 s | over 60; 1 of 6 sources saved | over 60; 3 of 6 |
   | log, 4 s | over 60; none | over 60; none |
4. **One cut hit no packet.** The check could choose an ingest to which sources had only their idle second links.
   It now chooses one that they send to.

| changed test | verdict |
| --- | --- |
| `test_overload.py` | As strict. Wherever the old premise held, the new floor is the old one. Memory has the same baseline. The premise itself now allows twice the capacity. |
| An etcd member returns empty | Stricter. The other member stays paused until frames are complete, ingests die too, and two kinds of damage are added. |
| `test_a_log_disk_misbehaves` | Stricter. The node must be seen to feel the fault, and windows must complete during it. |
| The storms, `test_processes_crawl`, the log simulation | Stricter: more must fire, more roles crawl, and surveys are judged. |
| `HandFedGateway`, `recovery_bench.py` | No assertion or limit changed. |

### After the fix

fa57f28 answers finding 1. The woken gateway gave totals after 0.46, 0.55 and 0.62 s, at a load of 50 to 60.
Seed 1002 struck for only 740 s, which ended before its long pause of a gateway.

| seed | what | faults | result |
| --- | --- | --- | --- |
| 1014, 1017 | spread: a gateway paused for 60 s | 5 | passed |
| 1002 | middling, spread, the first 740 s | 151 | passed |
| 1101 | odd, every fault, for 740 s | 182 | passed |
| 1102 | powder at `--rate` 40 M: kills and pauses | 11 | passed |

`interface.py` passed its 49 steps.

## The seventh check: two copies, live pulses, eras and pieces

The check knew only the release's promises. It gained every disk lost in turn in seven ways, a host gone during a
recount, export and deletion, the loss of etcd, a full archive, gaps in timing, lost banks, restarts of timing, late
commands, and sources that hold only a token and die in mid-batch.

- **Two copies, from outside.** At the end every run is recounted without each archive in turn.
- **A restarted source sends other events** in place of those after its cursor. With the same events, a piece of
  the dead life that was counted in place of the new one would pass.
- **Live pulses come from the batches alone.** The simulation's judge takes a frame's word for a source that
  was away, so only this check can see a wrong edge of a gap.
- **Eras go above the pulse IDs as answers are read,** so the judge stayed as it was.

The model changed in four places, each by the changelog. Events of undeclared pulses, and of pulses that their source
was not live for, are in no bin. A run begins at the first declared pulse. Exports have `masked_events` and
`undeclared_events`. Deleting needs `--yes`.

### Runs

All were on one 32-core machine that was shared, up to six at once. A late first frame came with 1.7 to 3.7 threads
for each core, and mostly with syncs of 0.1 to 0.3 s. The limits were left as they are.

| commit | seeds | what | faults | events | result |
| --- | --- | --- | --- | --- | --- |
| 41a22db | 706, 707 | disks; 707 spread | 38 | 212 M | exact; finding 2 |
| 41a22db, c6e5012 | 708, 711, 712 | a full archive; struck from outside; gaps, with 25 tamperings caught | 26 | 223 M | passed |
| a draft of pieces | 720, 721, 723 | gaps; disks; a full archive | 36 | 350 M | passed |
| a draft of pieces | 722 | middling, spread | 6 | 262 M | **wrong answer 3** |
| a draft of pieces | 724 | links | 30 | 141 M | exact; **late (4)** |
| 8021116 | 725 | processes | 17 | 148 M | exact; **missed promise 4** (4) |
| 8021116 | 730 to 733 | gaps; disks; growth; processes | 45 | 361 M | exact; each had a first frame 0.3 to 0.6 s late |
| 6661109 | 741 to 743, 745, 746 | all groups, at 5 to 8 threads a core | 41 | 579 M | exact; late throughout, and two gave up waiting after 30 s |
| 6661109 | 752 | links, and everything killed | 8 | 38 M | exact; **late (4)** |
| 6661109 | 744 | spread, at 5 to 8 threads a core | 6 | 191 M | exact; late, and `host_gone` did not fire, as no two runs were audited in 90 s |
| 6661109 | 751 | disks | 12 | 125 M | passed |
| a7784f8 | 761, 762 | gaps and empty disks; hosts gone, spread | 16 | 80 M | exact; each had a first frame about 0.4 s late |

`interface.py` passed its 49 steps at 2d30cc3 and a7784f8. No run had a quiet machine, so none shows that the 250 ms hold with pieces.

Seed 705 found finding 1 and the check's mistake about joins. Seeds 701 to 704, 709 and 710 ended unjudged on its other
mistakes, and a first 725 on finding 5.

### Findings

1. **A sum across a restart of timing named one era,** so its last pulse could lie before its first. It now has `last_era`.
2. **A very old clone's log disk is overwritten, not set aside.** Once every stream has had a new writer, nothing is left to
   compare it with. That is by design, and every count was right. The manual now says so. A recent clone must still be named.
3. **A wrong answer, fixed in 7f71097.** After a damaged entry had been repaired, an archive's search by pulse skipped it,
   since a scanned table has no row for it. A restarted gateway said that one of 40 old windows did not exist, and a longer
   sum would have lacked it. `archive check` and every recount passed. The kept data answered rightly with the fix.
4. **Pieces that their first log node cannot pass on wait for the hedge's budget.** One log node cut from the other two
   held windows for 7.4 and 7.3 s in a cut of 4 s. After a restart of everything, one source took 6.3 s to catch up. Sources
   whose packets to two log nodes were dropped waited 3.1 s. The cause is from reading, and this was open at a7784f8.
5. **After a log node was added, the status never came clean** in the draft of pieces. 8021116 did not show it.

The check's own mistakes: it took a rejoining source to be live from its first batch's pulse, not the earliest open one; it
took `pixel_mask` for required; and it gave more than 20 commands a second.

### Tests that were changed

| test | verdict |
| --- | --- |
| `test_a_full_archive...` | **Looser:** it came to refuse a run that does not exist, and nothing tested one that is going on. A new test does. |
| `ArchiverStorm` | **Looser:** its deletion was over before any fault. Half the seeds now strike one under way. It allows 32 s for a clean status where it gave 1.1 s, which repair needs. |
| `DealsDetectorsEvenly...` | **Looser:** with it went the claim that a new instrument moves no keeper. Restored, it failed: by default every stripe's second copy moved. That is mended. |
| `tests/system` judge and player | Stricter on charge and lengths. For a source that is away it takes the frame's word on live pulses. |
| `timeline_test`, `sum_test`, Kafka's assembler and pacer, the temperature example, the revoked token's page | Other values, as strict: the old ones were the faults that the changelog lists. |
| `ARunKeepsOnly...`, the ingest storm, `ACataloguedRun`, `NoListOfRuns...`, `AGatewayThatIsBehind...`, the archive's damage tests, the ports | Other set-ups for the same claims. |
| `Csv.RefusesToDivideByNothing`, four of Kafka's | Moved. |
| `lean_on`, the log's surveys, `test_gateway`, Kafka's crashes, `numbers.test.ts` | Stricter. |

## The eighth check: the same promises on f3078a2

The seventh check left finding 4 open, and no run of it had shown the 250 ms with pieces. Six new seeds ran once each on
f3078a2, with `--rate 800000 --longest-pause 4`. They ran together, beside the sanitizer tests, at a load of 20 to 53 on 32 cores.

| seed | what | faults | events | median wait | result |
| --- | --- | --- | --- | --- | --- |
| 801 | disks for 150 s, with a log of 0.2 GB | 13 | 195 M | 19 ms | passed |
| 802 | spread: a log node cut from its peers, sources cut from two log nodes, links for 100 s | 23 | 95 M | 33 ms | passed |
| 803 | everything killed, also with an old disk; processes for 100 s | 18 | 103 M | 27 ms | passed |
| 804 | spread: a host gone, every log and archive disk emptied, a source killed in mid-batch | 5 | 46 M | 43 ms | passed |
| 805 | gaps | 16 | 65 M | 37 ms | passed |
| 806 | a full archive, and a root killed | 3 | 91 M | 84 ms | passed |

- **Finding 4 did not come back.** The longest wait during a single failure was 0.55 s, when sources lost two log nodes. It had been
  3.1 s. After neither the cut log node nor any of three full restarts did a window wait 5 s.
- **The 250 ms held in all six,** in the few seconds before the first fault, which is all that the check judges. That is at 0.8 M events/s.
- **Not covered:** the time limits cut the decks of 801 to 803 short, and `--tamper` and `interface.py` were not run.

The model needed no change. It divides only images, bank by bank, so it neither uses nor checks the refusal of a sum over unequal
banks. It had compared only the total of late events, so it could not see which run they went to. It now compares each source's in each run.

| changed test | verdict |
| --- | --- |
| `placement_test` | **Looser, and the old bounds were right.** With 16 stripes the busiest host may write 1.35 times the mean, not 1.15, and have 1.25 times the workers, not 1.2. Of 480 hosts one may have 3 nodes, not 2. An instrument uses exactly 16 hosts, not 40. It is the price of [a choice](facility-test.md), so only the product can restore them. |
| `test_security` | **Looser:** it no longer required that the lost host had a log node and an archiver, so its check that they moved could be empty. Restored. etcd's new member may now be on any host. |
| `divisors_test`, `data_array_test`, Python's `test_gaps` | As strict. The old divisor gave a sum over unequal banks a wrong shape. They now require the refusal or NaN, and still pin a sum over equal banks. |
| `facility_test` | As strict, with the product's new values: 768 MiB kept, and uneven stripes. |
| `sum_test` | Stricter: every window is compared, and the last 50 too. |
| `tests/log/history.cpp` | As strict. An entry without a body must have no parts, as `Delivery` now says. |
| `HandFedGateway` | No assertion changed. It feeds only the frame stream, so these tests never see a summary that comes before its bins. |
| `test_archive`, `test_saved_stays_saved` | Stricter: stripes are harmed too. Setting an archive aside is now waited for, where it had to be done already. |
| The two orientation tests of `test_draft.py` | As strict: the same ids in the same places, worked out from `id_order` by the test. |
| `AKeptCopyIgnoresLaterEdits`, `test_identity`, `test_cut_links`, the Kafka mock, `changes.test.ts`, `recount_test`, `blocks_test` | The same claims or more, with other set-ups or names. |

## The ninth check: after the handling of lateness was rewritten, on c29cd03

Readers now take an entry before its writer knows, the standby saves a lost leader's bins, a backlog has two copies, and a viewer
takes each frame from the first of two gateways. The last hid a gap in the check: a viewer that drops the second copy of a frame cannot
see that two gateways differ. So each gateway is now followed on its own, and `handovers` strikes at those moments.

Each seed ran once, with `--rate 800000 --longest-pause 4`, three or more at a time, at a load of 50 to 120 on 32 cores.
**No run had a wrong, lost or withdrawn count or frame.** Six of nine failed all the same.

| seed | what | mergers | faults | events | median wait | result |
| --- | --- | --- | --- | --- | --- | --- |
| 901 | disks for 150 s | yes | 11 | 144 M | 151 ms | passed |
| 902 | spread: links for 130 s | yes | 24 | 125 M | 172 ms | passed, with finding 2 |
| 903 | everything killed, a disk lost after a backlog, processes | no | 29 | 133 M | 336 ms | finding 3 |
| 904 | spread: a host gone, every log and archive disk emptied, writers that hear no answer | no | 10 | 229 M | 109 ms | finding 3, and a fault did not fire |
| 905 | gaps | no | 16 | 94 M | 91 ms | passed |
| 906 | a full archive | yes | 3 | 123 M | 4.4 s | finding 3 |
| 907 | handovers | no | 13 | 88 M | 324 ms | finding 1, and a fault did not fire |
| 909 | an unasked gateway, leaders killed, `--tamper` | no | 3 | 41 M | 141 ms | finding 3; all 26 tamperings caught |
| 910 | handovers | yes | 13 | 92 M | 137 ms | finding 3 |

Seeds 901, 902 and 905 ran before each gateway was followed on its own. `interface.py` passed, and so did 15 s of `--outside` on seven loopback hosts.

1. **Windows waited 5.2 and 5.5 s** after both ingests and two log nodes died together. Sources with inline batches saved again
   after 0.9 to 1.7 s, and one with pieces after 3.0 to 5.3 s, in all three strikes. In three more with seed 908, at a lower load, the worst was 1.9 s. The cause was not found.
2. **A leading root that was cut from the log cost 2.1 s without a frame,** where an earlier strike cost 0.4 s. From reading, each
   window that reaches the standby a little late starts its wait for the log again, so jitter takes it to the limit.
3. **Before the first fault a frame waited 0.42 to 1.2 s** in five runs, with over 4 threads a core and the check's own sources up to 0.22 s late.
   These runs cannot tell the product from the machine, so a tenth, short run (seed 911) was made at a load of 35 to 40.
   It passed, with a median wait of 44 ms and three more strikes as in finding 1.
4. **`[cluster.hosts]` must place mergers** even if no instrument has any.
5. **Viewers are told that what was saved is safe** when every copy of it is lost, until the write-off. If a shown frame's bins are
   lost too, gateways gave no fresh answer about the run for 90 s.

The check's own mistakes were both in `unasked_gateway`. It first looked for the metric in the wrong place. Then it came after other faults,
which probably left a Python client at the third gateway, since a client stays with whichever answered last. It is now played first, and fires.

| changed test | verdict |
| --- | --- |
| `slow_workers_never_slow_ingest` | Stricter, but its median took in the batches from before the pause, and left out unsaved ones. It now takes all those of the pause and no others. |
| `test_uncounted_events_that_lose_every_copy...` | **Looser:** it no longer judged frames shown before the loss. They must now equal the ledger. Killing the readers is right, since their sockets held the entries. Its stale answers are needed, by finding 5. |
| `test_gaps`, `test_catalogue`, Kafka's | As strict or stricter. A provisional frame could satisfy a wait, or pass for the partial one. |
| `AMergerCutFromItsNodes`, `ASecondFailure.OfARoot` | Stricter. Their lower bounds of 30 and 40 ms still show the fault: without it the longest wait is 16 ms. |
| `ASourceThatReachesOnlyOneLogNodeButHearsAll`, `AHugeEntry`, the storms | As strict, with a sign of the fault that fits the new mechanism. |
| `placement_test` | The 1.15 is back. A node may now sit with any keeper of its stripe, which is the design. |
| `ShowsItsOwnFilesAndNoOthers` | It went with the file service. `RemoteReading` refuses other paths. |
| `ASourceReturnsToItsOwnIngest`, `Rush`, `ThreeLanes` | They went with their rules, and the new rules have tests. No third copy is promised after a backlog. |
| The live test of the alerts | As strict. It tolerates three alerts on a healthy cluster, but those wait for minutes, and the old test shortened only waits in seconds, so they could not fire in it. |
| `APace` | **Looser:** the credit is tested, but no unit test has a replay give way to a late window, or go on with the beam off. |
| `model/check` | **Looser:** two reboots with two moves is now only in `--large`. It is safe in 27.9 M states, which took 179 s. Three reboots with two moves is no longer searched. |

## The tenth check: on idle machines, at 84b7e60 and 9cd79de

Each seed had its own virtual machine of 8 cores, with `--rate 800000 --longest-pause 4`. A change to a root's cold start (9cd79de)
landed meanwhile, so the seeds that there was time for ran on both commits. Figures are of the later run.

| seed | what | faults | events | median wait | 84b7e60 | 9cd79de |
| --- | --- | --- | --- | --- | --- | --- |
| 1001 | disks for 90 s | 7 | 84 M | 18 ms | passed | not run |
| 1002 | spread: links for 100 s | 24 | 91 M | 15 ms | passed | not run |
| 1003 | handovers | | | | **two faults did not fire; stopped unjudged** | not run |
| 1004 | everything killed, a disk lost after a backlog, processes | 26 | 97 M | 12 ms | passed | passed |
| 1005 | spread: a host gone, every log and archive disk emptied | 5 | 26 M | 9 ms | passed | passed |
| 1006 | gaps | 16 | 52 M | 11 ms | passed | passed |
| 1007 | a full archive | 3 | 88 M | 11 ms | passed | passed |
| 1008 | both ingests and two log nodes die together | 4 | 15 M | 11 ms | passed | passed |
| 1009 | the other handovers: a root's one copy left, a backlog that loses a disk | 6 | 28 M | 14 ms | not run | passed |

**Seed 1003 would have failed `faults_fired`.** `leaders_die:both` and `leaders_die:one` each struck 60 times, and no root was seen to save
another's bins. Probably an idle machine saves them before the kill lands, but that was not shown. It was stopped after 8 minutes and
not run again, so this check says nothing of inherited bins or an unasked gateway. `--tamper` and `interface.py` were not run.

A first start used an older program by mistake, and was stopped after two minutes. Seeds 1005 to 1008 had passed on it, and the rest were unjudged.

**`Cluster::finish` (9f762f0, 28a4e4e) is as strict,** from reading. The old wait comes first with its old limit, the time to correct windows is
taken before it, and the judge is unchanged. A run that is never retired fails both the wait and the judge. Only a run that no viewer
has heard of gets more time: two further waits, each with the whole limit.

## The SANS2D test

`tests/nexus` names the run's two banks by their first detector id, where the known answers say
`detector_1` and `detector_2`. Mapping the file's events through the spectrum table with numpy gives
176,714 events for the ids from 1100000, and 60,364 for those from 2100000. The test pins each count
to its own bank, so swapped banks fail it. Neither file says which bank has which of the two names.

## At 224237d, on an overloaded machine

The decks were shortened, and ran side by side at up to 100,000 events/s, beside compilers. The load reached 470, and syncs took up to 0.8 s. No saved event was lost or miscounted.
`interface.py`, `gaps` with `--tamper` and `slow_takeover` passed. Four decks missed limits of time: `processes` (a wait of 5.5 s, and 503s for 14 s), `disks` (a wait of 1.9 s), `links` (waits of 7.6 s, and a
repair of over 60 s) and `handovers` (a stall of 72 s in which etcd did not answer, and a fault that did not fire). The last passed with the same seed at half the rate. Slowing only etcd did not repeat its stall.

## After the data path was rebuilt (28addad6 to 0bae53e7)

Packets, shelves, shared appends, files that the archive takes over, and early bins all came within an hour. This check could not cut power, has no racks and no spool,
so a second script was used too: six hosts in three racks, each on an ext4 image that loses its unsynced writes, with two nodes a host. One bank sent packets with cursors and one
through a spool, with the watermark on the last packet, alone, or on the next pulse's. It judged every outcome, standing, frame and live picture, and recounted each run without each rack after a last power cut.

Four seeds, with 790 M events in 358,000 packets, lost and miscounted nothing. Files that were taken over held over half of the archived pieces. A directory of 14da856
that was killed with two runs only in its log opened whole, with 3, 5 and 6 log nodes. The load was 100 to 300, so no limit of time was judged.

Three alarms were the checks' own:

- This check took a partly masked pixel's NaN for a wrong divisor. It now leaves those out of the divisor, and requires each to have been masked.
- It expected readings to stay in force through a restart of timing. They end there, as the manual says.
- A copy of a host's `client.toml`, on that host's machine, is refused after `workers` changes, since the shares are part of the description's digest. A client that names no data directory is not.

**The edited tests,** from reading. The log's simulation of racks drew 3 to 7 nodes and not the 5 to 9 that it states, because an earlier branch caught its seeds. With 5 to 9, 150 new seeds pass.
Two tests of spools and a draft's case of 300 m had been dropped, and are back in today's terms. `AfterTheNodesPortsWereFull` now gives most seeds shelves; all six also pass without.

One test is weaker, and cannot be restored. `AnIngestThatHearsLateOfARestartTakesANewerSpool` required a good spool to be sent by itself, and now fails.
Its successor lets an operator send it. That is the price of [trusting no wall clock](setting-aside.md): nothing is lost, but those events are late.
That verdict proved wrong: the test was [later put back](weakened-tests-checked.md#as-strict), and passes.
