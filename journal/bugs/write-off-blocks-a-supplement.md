# A write-off among deleted late events kept later ones from their file

**Found by.** An independent test of the fixes to restores, by a model, from reading. The simulation below then showed it. It was not run on real processes.

**How it showed.** A run's late events were exported and deleted, and more kept coming. Entries around the deleted ones were then written off. Every reading of the later ones failed, with "it has lost 200 late events".

**Cause.** A hole passed for deleted only if the order reached over all of it. Otherwise every missing event counted as lost, even those that were known to be deleted.

**Fix.** The records of the run's files say how many events its deletions took. If those and the ones that are found are all, none is lost.

**What stays.** If the deleted events were in no file, their number is not known, and the later ones are still refused. They stay in the archive.

**Test.** `AWriteOffAmongDeletedLateEvents.DoesNotKeepLaterOnesFromTheirFile`. `OpenBugLetsLaterOnesBeReadThoughNoFileHadTheDeleted` shows what stays.
