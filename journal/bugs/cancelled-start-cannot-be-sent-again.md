# A run start that was cancelled could not be sent again

**Found by** Independent test of the Kafka bridge, by a model, from reading.

**How it showed** On real processes: a start for a later time, a stop before that time, and the same start again gave
one run of no pulses. The run that was wanted never began.

**Cause** The bridge drops a repeat of a recent start, so that a replayed topic ends no later run. It remembered the
cancelled start too. That memory came after 8c0f843.

**Fix** A stop at or before its run's start cancels it: the start is forgotten, and its copies that were written before
the stop are dropped. One written later runs.

**Cost** None.

**Test** `Runs.AStartThatIsCancelledAndSentAgainRunsUnlessThatIsCancelledToo`.
