# A loss of late events was said to harm no run

**Found by.** An independent test of storage and the operator's tools, by a model.

**How it showed.** Both copies were lost of entries with a finished run's late events. `archive check` said "incomplete for no run". After a write-off the run was listed as kept, and could not be exported.

**Cause.** The lost pulses were compared only with each run's own. Late events lie among later ones.

**Fix.** If a run's late events came near a loss, the check looks for them, and names the run if some are missing. The record's ranges alone would also name runs that have lost nothing.
As with any run that has a loss, only its totals can be exported.

**Failed attempt.** At first an export went on without them, as it does for deleted ones. An independent test of that fix, by a model, showed that such a file counted as whole. Once a copy was restored, they could be deleted with no question.

**Cost.** For each loss in a source's own stream, the check looks at every run's record.

**Test.** `test_a_loss_of_late_events_names_their_run`.

The test of the fix also found that [a deletion hid the run again](deletion-hides-whose-late-events-are-lost.md).
