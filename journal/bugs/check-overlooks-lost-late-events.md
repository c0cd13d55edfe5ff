# A loss of late events was said to harm no run

**Found by.** An independent test of storage and the operator's tools, by a model.

**How it showed.** Both copies were lost of entries with a finished run's late events. `archive check` said "incomplete for no run". After a write-off the run was listed as kept, and could not be exported.

**Cause.** The lost pulses were compared only with each run's own. Late events lie among later ones.

**Fix.** If a run's late events came near a loss, the check looks for them, and names the run if some are missing. The record's ranges alone would also name runs that have lost nothing.
An export goes on without those that are written off, and says how many, as it does for deleted ones.

**Cost.** For each loss in a source's own stream, the check looks at every run's record.

**Test.** `test_a_loss_of_late_events_names_their_run`.
