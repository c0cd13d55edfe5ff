# A second failure soon after a first

## The problem

The [independent check](independent-check.md) saw a failure cost 2 s just after a split, against under
0.5 s alone. We ran about 800 pairs of faults in simulation, six seeds each, with 0.3 to 2 s between them.
The tree had no such memory. Sources and roots had:

| second failure | alone | after an outage | cause | now |
| --- | --- | --- | --- | --- |
| An ingest paused, or cut from its sources | 0.07 s | 1.98 s | Each failed try in the outage multiplied the source's limits, for 2 s more. | under 0.25 s |
| An ingest cut from the log | 0.14 s | 2.97 s | The same, and the outage's last wait was learnt as usual. | mostly under 0.3 s |
| A root cut from the log | 0.45 s | 1.46 s | Both roots went on allowing 1 s for a slow log. | 0.46 s |

## Evidence instead of time

Those allowances stop storms of takeovers in an overload. So they now end on what an overload does not
give: a source that twelve times has had nothing to wait for, or 250 ms of prompt frames.

That left steady trouble as it was, but not trouble that comes in spells. So a relapse within 10 s
keeps the allowances. These are takeovers in 10 s, by sources and by roots, as means of 12 seeds:

| | before | forgetting at once | **but not after a relapse** |
| --- | --- | --- | --- |
| Syncs of up to 700 ms throughout | 8.1, 1.8 | 8.1, 1.8 | 8.1, 1.8 |
| Ingests, log nodes and roots up to 150 ms slow | 5.6, 0.8 | 5.9, 1.4 | 5.9, 1.4 |
| Syncs of up to 700 ms, for 0.4 s in every second | 6.7, 1.0 | 27.3, 5.2 | 11.7, 1.9 |

The longest waits differed by 6% at most.

## What is left

- A third failure within 10 s may cost a root 1.4 s.
- A source that is still opening its stream when the second failure comes keeps its long limit. It may
  cost [up to 4 s](opening-a-stream.md).
