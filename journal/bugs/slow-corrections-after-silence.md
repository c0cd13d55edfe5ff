# Corrections after 180 s of silence take over 5 s (partly fixed)

**Found by** `tests/e2e/recovery_bench.py powder --rate 1M silence:180`, run by a model.

**How it showed** The last correction came after 31 s, where c06fc0c once took 3.8 s. On a machine that was short of cores,
some runs were never live again.

**Cause** Two loops that fed themselves, and a cost that remains.

1. A source had only 16 batches' pieces on their way, and small batches went inline only once 128 were saved a second. So where a
   piece took over 125 ms, the backlog stayed on the slower path, and at over 270 ms it grew for ever. The ledgers showed
   spells at 0.7 times real time, and others at 10 times, which we take for the two paths.
2. Each part of a window that came later than the others was a correction of its own: 39,037 frames for about 2,000 windows.
3. Each log node handles every entry on one thread.

**Fix** A source tries twice as many batches on their way, and keeps that if each takes no longer. Corrections that leave a window partial are paced.

| on 32 shared cores, one run each | load | last correction |
| --- | --- | --- |
| 60 s of silence, c06fc0c | about 140 | 5.1 s |
| The same, before | about 280 | none in 130 s |
| The same, with paced corrections but 16 batches | about 280 | none in 130 s |
| The same, with both | about 330 | 24 s |
| 180 s, before | about 110 | 26 s |
| 180 s, with both | about 150, with the log nodes' threads running for a seventh of the time | 80 s, with 28,217 frames |
| The same | 240 to 330 | 50 s, with 14,237 frames |

**What is left** No quiet machine was to be had, so the last three rows mostly measure the load. But a backlog of 90 s took 3.3 s of CPU on each
log node's thread, against about 2 s for c06fc0c. So 180 s need over 6 s on these cores, whatever the disk does. Beyond c06fc0c, the
thread takes every third copy at once, and sends the backlog to the archivers (635 MB against 18) and its bins to the gateways (325 against 34).
[Putting the first two off](../backlog-of-small-batches.md) once showed no gain. Sources that are many seconds apart still correct a window each.
On an idle machine of 32 cores, such a backlog has since taken [3.1 to 3.4 s](../catching-up.md).

**Likely wrong guess** That a full disk had stopped an earlier run which was not live after 300 s. The first loop does that with room to spare.

**Cost** Behind a full port, a source has twice the queue for one round in ten. While corrections crowd, one that leaves its window partial may wait 1 s.

**Test** `ABacklog.IsWorkedOffThoughEachSyncTakesLong`, `AFlightWindow.StaysSmallWhereMoreOnlyQueue` and
`SourcesThatEachLagALittleMore.DoNotEachCorrectEveryWindow`. `test_a_third_of_three_minutes_backlog_takes_a_third_of_five_seconds` is expected to fail.
