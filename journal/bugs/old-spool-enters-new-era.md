# A spool's events from before a restart of timing were counted in a new run

**Found by** Independent check of clients' requests against the promises, by a model.

**How it showed** A life that never joined spooled pulses 60 to 299. Timing was restarted and reached 120. The
next life sent them, and a new run had 1,260 old events in complete frames.

**Cause** [An attempt to refuse fewer spools](new-batches-refused-after-timing-restart.md) took IDs that the
new era had reached for its own. Its test restarted timing at IDs below the spool's.

**Fix** That attempt is undone.

**Cost** The refusal that it was meant to end came back, until [the batches' age](spool_after_timing_restart.md) was used instead.

**Test** `Spooling.ALifeThatNeverJoinedLeavesNoOldIdsToTheNextEra`, whose new IDs now pass the spool's first.
