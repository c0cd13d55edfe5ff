# Events from before the rule's first look never expired, and could hold a quota for good

**Found by** CI, on a machine with a load of 146: `test_a_source_that_returns_to_a_used_up_quota_sends_what_lets_events_expire[outside runs]` waited 90 s for its bank.

**Wrong guesses** Two copies of a piece, the disks' budget and the source's rule for backlogs had all just changed, and none had a part. The fault is as old as retention, and is in 69582fe8.
Eight crowded copies of the test passed, four of them with stalls. So did one whose exporters were paused a moment after the start, which was too late.

**How it showed** With the exporters paused at once, and for 3 s more than the sending, one run in three stalled. All 17 MB were still in the archives, the quota was 10, and the one deletion had named only the pulses before the run.
CI's own logs were not kept, so that this was its cause is inferred from the same symptom.

**Cause** The catalogue may lack an instrument's last runs, if c06fc0c lost its etcd or if it was restored. So the pulses from the last known run up to those that the exporter saw first were taken for unknown, until a later run's number showed that none was missing.
On a new cluster the exporter's first look comes a second or two after the log opens. Whatever was published by then stayed, and if that filled the quota, the sources were held until somebody started a run.
Setting a rule, or emptying etcd, did the same with no race.

**Fix** Each record of the timing stream names the newest run that has begun. The exporter reads the one of the newest published window when it goes on duty, and a run up to that number which it does not know protects all after the last known one.
So nothing depends on when it first looked. This also protects a run that only the catalogue has lost, which the old rule did not.

| weighed and dropped | against |
| --- | --- |
| Distrust only the frames of old releases, by `FrameState::summed_from`. | A restore may have newer frames than its catalogue. The last run's events would then go as outside runs. |
| Keep the newest run in the frame state. | A new field in every checkpoint, which is unknown after an upgrade. |

**What stays** A source that is away still keeps the others' events from expiring, so a quota that those fill holds the others until it returns.

**Tests** `test_events_from_before_the_rules_first_look_expire_and_free_the_quota`, which fails both ways without the fix, and `Policy.EventsAfterTheLastKnownRunStayUntilTimingHasSaidThatItIsTheLast`.
