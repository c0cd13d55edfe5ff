# No fresh answer about a run while a shown frame is lost

**Found by.** An independent check, by a model: see `journal/independent-check.md`.

**How it showed.** The bins of a frame that had been shown were lost, with every copy of its events. Gateways
gave no fresh answer about the run until the write-off.

**Cause.** A fresh answer includes every frame that any gateway has shown, and that frame cannot be made
again.

On real processes, such a request also hung for 60 s, and its 503 then named no cause.

**Fix.** A request waits for a shown frame's bins only while the frame stream moves. After 1.2 s without that, it gets 503 with the
cause, as the manual says. The answer itself cannot be given: without the frame it would take back what viewers have seen,
while a copy may yet be restored. Stale answers and finished runs are given throughout.

**Cost.** A request that meets a slow takeover of the root gets 503 where it used to wait. Halvard's clients try again.

**Test.** `LiveStateTest.AFrameIsShownBeforeItsBinsAndOnlyAFreshPictureWaitsForThem`.
`EveryCopyLost.OfEventsWhoseBinsWereNeverSavedIsWrittenOff` shows that a write-off ends it.
