# A write-off among deleted late events kept later ones from their file

**Found by.** An independent test of the fixes to restores, by a model, from reading. The simulation below then showed it. It was not run on real processes.

**How it showed.** A run's late events were exported and deleted, and more kept coming. Entries around the deleted ones were then written off. Every reading of the later ones failed, with "it has lost 200 late events".

**Cause.** A hole passed for deleted only if the order reached over all of it. Otherwise every missing event counted as lost, even those that were known to be deleted.

**Fix.** The records of the run's files say how many events its deletions took. If those and the ones that are found are all, none is lost.

**If no file had them.** Their number was then not known, and the later ones were still refused. From format level 4 on, such an order says how many it takes. It leaves out those that have yet to be counted, since it spares them.

**After 512 later orders.** A summary keeps neither that number nor the order's reach, so the refusal came back, with a file too. An order with such a number is now never folded.
Only a person gives one, so they stay few. Keeping every order that takes late events was dropped: retention would leave one for each run, at about 70 MB a year for a run a minute.
For a folded order the reach is that of the run's file, since that file is from before the deletion.

**Tests.** `AWriteOffAmongDeletedLateEvents`, and `ExportCoverTest.AnOrderSaysHowManyLateEventsItTakesThatNoFileHas`.
