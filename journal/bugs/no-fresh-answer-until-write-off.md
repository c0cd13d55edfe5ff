# No fresh answer about a run while a shown frame is lost

**Found by.** An independent check, by a model: see `journal/independent-check.md`.

**How it showed.** The bins of a frame that had been shown were lost, with every copy of its events. Gateways
gave no fresh answer about the run until the write-off.

**Cause.** A fresh answer includes every frame that any gateway has shown, and that frame cannot be made
again.

**Fix.** None was attempted. Answering without the frame would take back what viewers have seen, while a copy
may yet be restored.

**Cost.** None.

**Test.** None shows the wait. `EveryCopyLost.OfEventsWhoseBinsWereNeverSavedIsWrittenOff` has this loss, and
shows that a write-off lets runs finish.
