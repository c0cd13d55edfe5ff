# A saved late event is in no window (open)

**Found by.** The manual admitted it. An independent check of the documents, by a model, found it missing from the known issues.

**How it shows.** An event that is sent as `late`, for a pulse that its source has closed, is saved, tallied and exported, but is in no
frame or histogram. The Kafka bridge makes such events when it closes a pulse by a timeout. Its clock also helps to decide whether a message
with a time far in the future is held or left out, though the manual of 8c0f843 said that it changes no count.

**Cause.** A closed pulse's frame may already have been shown as complete.

**Why it stays.** Nothing was built, since each way breaks another promise:

- Counting the event changes a frame that was complete, so that frame did not hold exactly its window's events.
- Counting it in the run's totals alone makes those differ from the sum of the windows.
- Refusing it keeps both promises, and loses data that can now be had from the export.
- Never closing a pulse by a timeout stops every frame and run while a producer is idle. Kafka's messages have no watermark.

Without the clock, a slow broker's timestamps would have right messages left out.

**Tests.** `test_a_saved_late_event_counts_in_its_runs_totals`. The bridge's clock [no longer leaves events out](../facility-dialects.md#times-in-the-future).
