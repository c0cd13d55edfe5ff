# Rebuilds that give way

## The problem

On a machine with no spare cores, windows were once corrected only 11 s after a redeploy at 40 M events/s.
`tests/e2e/rebuild_bench.py` on four cores showed the same in small, and that the rebuilds themselves
took up to half a minute.

Each worker read the log for itself. A share is a 25th of an entry, but a log node or archiver loads
whole entries, and a rebuild starts 5 to 10 s back, at the edge of the cache. So 200 rebuilds loaded
each entry 25 times, all at once.

## Options

| option | verdict |
| --- | --- |
| Each worker paces its own folding | The reader fetches 11 MB ahead, which is the whole rebuild. The log would feel nothing of it. |
| The node gives its workers turns | It spreads the reads, but saves none, and later reads come from the disk. |
| Fold at a lower priority | The load is in the log nodes' main threads, and may be on other machines. |
| **The node replays for its workers** | Chosen. One pass serves five shares, there is one place to wait, and workers need no links to read the log. |

The first three were rejected by argument, and not built.

**What says that live windows suffer?** A node cannot see that a window is late before the log has it,
and wall clocks may be wrong. But windows come one period apart unless something upstream is short. So
the node watches their rhythm. Its rest is a multiple of the time that a step took, which makes it short
on an idle machine whose source merely sends in bursts.

**Gaps, not one stretch.** A worker used to throw away what it had at a second gap, and an audit started
again from the last snapshot. Totals add, so one set of totals and a list of gaps is enough, and is
less code.

## Figures

powder at 40 M events/s, with the generator, on four cores of a shared machine. One run each. A
window is late after 250 ms.

| | before | after, first form | after, as kept |
| --- | --- | --- | --- |
| Redeploy: longest wait, late windows | 0.85 s, 48 | 0.13 s, 0 | 0.18 s, 0 |
| rebuilt after | 15 s | 6 s | 18 s |
| Every worker killed: longest wait, late windows | 1.77 s, 160 | 1.02 s, 16 | 1.02 s, 16 |
| rebuilt after | 28 s | 11 s | 23 s |
| The same and a stop: audited after | 31 s | 6.5 s | 26 s |

The second that is left after the kills is probably 200 processes starting. The time to rebuild follows how
evenly windows come, and so the machine's other load; the last two columns differ little in code.

**Too polite.** With rests of up to 1 s, two runs on a busier machine took 75 s and over 90 s to rebuild. A
worker writes no snapshot meanwhile, so the next failure replayed all of that again. Rests now end at
250 ms, except while a backlog is worked off.

**The slow audit after an overload did not come again.** With 930 M events on one core, it took 0.1 s
before and after, since there were hardly any gaps. In simulation an audit now replays only the gaps.

## Events that are gone

A replay of deleted or lost events waited for ever, and no later run was audited. It now ends after
10 s: the audit is `impossible`, and a backfill is dropped, so that its run can finish.
