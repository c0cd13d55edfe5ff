# A recount called a deleted run different if it had no events

**Found by.** CI, in which `test_a_recount_does_not_call_a_run_different_whose_late_events_are_deleted` failed once.

**How it showed.** After a deletion the run's record said `DIFFERENT`, over the true verdict. That test met it only if a recount fell between the deletion's order and the moment when the log let go of the late events.

**Cause.** The records of a deleted run's detectors are not read, and those also say when each detector was live. A recount refused the run only if its totals had events. Otherwise it took every detector to be live throughout, and found 6 pulses where the totals rightly had 0. No late events and no race are needed: any deleted run without events shows it, if a detector was away.

**Wrong guesses.** That an exporter's own recount had raced with the deletion, but no exporter ran. And [the earlier fix](recount-calls-deleted-late-events-different.md) took the late events for the whole cause, so it covered only the time after they were gone.

**Fix.** `count_run` refuses every deleted run. The rule that went by the number of events is gone.

**Cost.** A deleted run without events can no longer be recounted. Its earlier verdict stays.

**Test.** `test_a_recount_does_not_call_a_deleted_run_different_whose_bank_was_away`, which fails every time without the fix.
