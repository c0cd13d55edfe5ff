# A backfilled histogram was complete without its late events

**Found by** an independent check of clients' records against the promises, by a model, from reading the code and then on a real cluster.

**How it showed.** A run had 360,000 late events, and was rebinned with a backfill just before its end. For about a second its late part had none of them and said `complete`.
A recount in that time recorded a difference for good.

**Cause.** A backfill widens a histogram's span at once, and only queues the late events to be counted again. Every reader judged by the source's whole late tallies, which were already final.

**Fix.** The late part also counts its events by the version of the settings. A span begins and ends only where the settings change, so this says how many late events any histogram must have.
`late_lacking` compares that with what it has. A picture is then not `complete`, the run's `uncounted` has the difference, and a recount waits and does not judge that histogram.
An export that still finds it lacking after its wait leaves out that histogram's late part, and has the events themselves.

| option | verdict |
| --- | --- |
| Ask the frame state whether its backlog is empty. | Not built. The backlog and the catalogue are two streams, and a reader may have either one newer. A recount of archives has no backlog at all. |
| Compare the histogram's late tallies with the source's. | Not built. A histogram that was replaced in its turn rightly has fewer. |
| Move the backfill's cursor past every batch, and compare it with the end. | Not built. Stored cursors stop short of the end, so finished runs would have become incomplete. |

**Cost.** One more field in a run's record, of a few bytes for each version of the settings that had late events. Records of earlier releases lack it, and read as before.

**Tests.** `LateRecount.AHistogramLacksItsLateEventsFromItsBackfillUntilTheyAreCountedAgain` and `test_a_backfilled_histogram_is_complete_only_with_its_late_events`.
