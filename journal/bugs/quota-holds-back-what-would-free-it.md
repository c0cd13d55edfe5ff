# A quota held back the backlog that would have freed it

**Found by.** A model's test of a scan under load.

**How it showed.** One detector was away until the other had used the quota up. A minute after its return, 28 runs were still `stopping`, though each took only 7% of the quota.
The same happens with no runs at all, if events outside runs are to expire.

**Cause.** Events expire only once their windows are complete. The quota held back all events alike, also those that the windows waited for.

**Fix.** Under a rule that deletes, events pass if their pulse is before the end of the last incomplete window that has any. The exporter finds that pulse in its frame state, and the ingests get it with the quota's figure.
No source can move that pulse on, so the quota is passed by no more than the returning source's share of what is already there.

| weighed and dropped | against |
| --- | --- |
| Let the events of all stopped runs pass. | A scan keeps stopping runs, so the quota would mean nothing while exports fail. |
| Let only the oldest stopped run finish, once the one before has expired. | One run in about 4 s, and no help for events outside runs. |
| Let each source catch up with the furthest watermark. | A source without events is never held, so that would be the present. |

**Cost.** A large detector that returns to a quota which a small one has filled passes it by much, until those runs expire. Late events get no such leave.

**Tests.** `test_a_source_that_returns_to_a_used_up_quota_sends_what_lets_events_expire` and `Quota.LetsSourcesCatchUpWithTheLastEventsThatAreSavedAndNoFurther`.
