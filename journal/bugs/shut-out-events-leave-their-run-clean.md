# A run did not say that a wrong watermark had shut its events out

**Found by.** It is what [the checks of watermarks](wrong-watermark-is-believed.md) left.

**How it showed.** Events came for a pulse that their source had closed. The run of that pulse had no omission. If it had ended, even the tally of `left_out` went to the next run, or to none.

**Cause.** A refusal was recorded under the source's first open pulse, and not under its own.

**Fix.** Its record names the closed pulse, also if a spool set the events aside. That takes the way of late events to its run, whose record and later exports have an omission.
IDs that are over 10 s behind the source's last events are left out, or a counter that began again would spoil old runs.

**What has no fix.** The pulse stays live, since its frame is final. Nor can the refused events be told from a repeat of saved ones, for which live is right.

**Three holes.** An independent test of the fix, by a model, showed them. One is that an automatic file was [not written again](late-reading-leaves-no-doubt.md) for the omission.

The second is mended: the source's last events were not saved, so after a change of ingest the 10 s counted from its wrong watermark, and a longer backlog left its run clean.
The stream's state now ends with how many pulses have been closed since those events, unless none has. Doubting every refused pulse after a change of ingest needs no state, but a counter that began again would then spoil old runs.
The tests are `ANewWriter.TellsABacklogThatWasShutOutFromIdsThatHaveBegunAgain` and `test_a_run_learns_of_a_long_backlog_that_is_refused_after_a_change_of_ingest`.

So is the third: a pulse in one of the run's listed gaps got an omission too, though its rate was right. The test is `test_refused_events_of_a_pulse_that_was_not_live_are_no_omission`.

**Cost.** A batch has one more byte, and an entry of a source without recent events has a few. A program that sends saved pulses again gets the omission too.

**Test.** `test_a_finished_run_learns_of_events_that_a_watermark_shut_out` and `Liveness.RefusedEventsNameTheirClosedPulseUnlessIdsHaveBegunAgain`.
