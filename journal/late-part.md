# Late events count in a part of their own

## The problem

An event that was saved after its source had closed its pulse was tallied and exported, but was in no histogram. The first promise says
that every saved event is counted, and the second that a complete frame is final. Both cannot hold of one number. So a run now has two:
its totals, which stay the sum of its windows, and a late part with bins of its own.

A late event must be folded under its own pulse's mask, calibration, binnings, veto and liveness. That pulse may be months old, of
another era, and of a run whose raw events are deleted.

## Who folds them

Only the last option was built. The others lost on what they cannot do, so they have no numbers.

| option | why not |
| --- | --- |
| Workers fold them with the window in which they come, and the delta carries bins for each old run. | A live frame would wait for old timing, which only an archive may have. Nothing would count while timing is idle, which is just when an operator sends what was set aside. Refolding after a takeover, stand-ins and snapshots would all have to learn of it. |
| A gateway folds them when it is asked. | Each gateway repeats the work, and the counts go when the raw events are deleted. |
| The tree folds them in the background, as it does a backfill. | It scales, but needs a new message at three levels for what is usually a handful of events. It is the way on if floods prove common. |
| The leading root folds them in the background. | Chosen. No message changes, and no frame waits. |

## Where the bins lie

The first plan was a commit in the frame stream, like a run's totals. But a retired run has left the frame state, so its part would have
had two homes and a hand-over between them. The catalogue has one record for a run of any age, and already takes notes on unfinished
ones. So the bins are the body of a catalogue entry, and the record names that entry and, for each source, the offsets that it covers.
An edit replaces the part only if it is still the one that was read. A repeat, or a root that wakes after it was replaced, therefore adds nothing twice.

Each entry has the whole part, so that a reader needs one read. That costs writes. The first pace, 2 ms for each kilobyte written,
would have let a steady trickle add 43 GB a day to a stream that is never deleted. It is now 20 ms, or 4 GB a day, with a rest of at most 3 s.
A dense part of 2 MB that never stops growing still writes 58 GB a day.

## How the root finds them

Reading every source's stream once more would cost the live path a wake-up for each batch. Frames already tally late events, so the
frame state keeps the windows in which they came, and the root reads only there. A commit says how far it has got.

That misses events whose window is never published: with timing idle, or at the watermark of a source that stands still. The old
tally missed those too. So the root also reads past a source's newest window once that has stood for 0.4 s. The part can thus be
ahead of the tally, or behind it. Both are prefixes of one stream, so what is known is the larger.

Liveness comes from the run's list of gaps, or from the frames if that list is cut short. The source's own records may be deleted.

## Backfills

"The settings of its own pulse" would leave earlier late events out of a backfilled histogram, whose totals cover the whole run.
So a backfill puts the run's windows back, and the part keeps a second offset for each backfilled histogram.

The first version had a race. A round ended while the backfill's commit was appended but not yet saved, and the round's own commit
then dropped the windows that the backfill had put back. The first 12 seeds of the storm passed. Of 360 more, 17 failed.
The commit is now left out if the leader has appended a backfill since. None of 720 seeds then failed.

Reading the code found another fault before any test did. A gateway shares pictures between viewers until the next commit, and a late part
changes without one.

## Figures

`tests/e2e/late_bench.py`, one run on a busy 32-core machine, with one bank of 524,288 pixels and a million bins:

| measure | figure |
| --- | --- |
| Ten late events, from saved to counted, with timing silent | 56 ms |
| A flood of 50 M, from the first sent to the last counted | 4.6 s, or 11 M events/s |
| Live frames' wait, median and worst | 5 and 58 ms before the flood; 5 and 30 ms during it |
| A histogram of both parts in Python | 12 ms |
| The recount of that run; its export | 2.2 s; 1.0 s |

A whole instrument that is late at 40 M events/s is therefore counted more slowly than it comes. Nothing is lost meanwhile.

## What stays

- Late events that 14da856 tallied are in no late part, since stored runs are not judged anew. The record shows them as `uncounted`.
- So are those of which the entry, the timing or the earlier bins have lost every copy. Waiting would hold up all later ones.
- A gateway confirms that its catalogue is fresh before it shows a late part. It [used not to](bugs/totals-hide-a-late-part.md) for a running run with no sign of late events.

**Tests.** `LatePart.OnlyGrowsAndEndsExactWhateverFails`, `LateRecount.*`, `test_a_saved_late_event_counts_in_its_runs_totals` and `web/tests/late.test.ts`.
