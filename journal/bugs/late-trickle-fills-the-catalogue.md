# A trickle of late events fills the list of runs (open)

**Found by.** The design of [the late part](../late-part.md), which works out 4 to 58 GB a day.

**How it shows.** After 200,000 late events, which took 0.27 MB, six single ones added 1.4 MB. That stream is never deleted. No count is wrong.

**Cause.** Each entry holds the run's whole late part, so that a reader needs one read.

**Why it stays.** Neither of these was built:

| way | against |
| --- | --- |
| An entry holds only what was added since a whole one. | An older gateway would take it for the whole part, so it needs a new format level. Each entry also has the run's record, so the 4 GB a day would stay. |
| The rest between two entries grows while a trickle lasts. | Late events would wait minutes to be counted, and so would their run's file. |

**Test.** `test_a_few_late_events_take_less_room_than_all_before_them` is expected to fail.

**A race in that test** It once failed in its set-up, since it took a recount from the archives as proof that the catalogue was archived too. It now waits for the catalogue's own bytes.
