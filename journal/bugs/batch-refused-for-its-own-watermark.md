# A batch was refused as wild if its own watermark was over 8 pulses past its events

**Found by** Independent test of the fixes to the core, by a model.

**How it showed** A quiet bank sent a pulse's events, and closed the empty pulses after it in the same batch.
None of 20 such batches was saved. It came with [the fix for wrong watermarks](near_wrong_watermark.md), and
was never released.

**Cause** The search for later batches that a leap would shut out began with the leaping batch itself.

**Fix** It passes over that batch.

**Cost** Nothing.

**Test** `Admission.ABatchsOwnEventsDoNotBelieItsWatermark`.
