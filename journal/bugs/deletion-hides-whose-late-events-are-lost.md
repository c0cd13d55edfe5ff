# A deletion hid whose late events were lost

**Found by.** An independent test of [an earlier fix](check-overlooks-lost-late-events.md), by a model.

**How it showed.** Run 1's late events lost both copies among the pulses of run 2. Once run 2 was deleted, `archive check` named only run 2, so a write-off looked harmless.

**Cause.** The deletion's mark before the hole takes its pulse from after the hole. So the loss seemed to begin after the late events had come.

**Fix.** A mark does not say where a loss begins. The check prints no first pulse then, and looks for all late events that came before the loss's end.
It says that it does not know for a deleted run, whose events may be under the mark, and for a run whose record is lost.

Giving the mark another pulse was rejected, since that would not mend the marks that are already stored.

**Cost.** For such a loss, the check reads the late events of every earlier run.

**Test.** `test_a_deletion_around_lost_late_events_does_not_hide_their_run`. No test asserts the line for a lost record.
