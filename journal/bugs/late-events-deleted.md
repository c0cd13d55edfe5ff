# `--outside-runs` deleted the late events of a run that was kept

Filed as `restore/late-events-deleted`.

**Found by.** It was a known limit of the design. An independent test of backups, restores and upgrades, by a
model, showed it.

**How it showed.** 1,000 late events of run 1 came after it had finished. After `archive delete
--outside-runs` its export had none, and exited 0. `--run` did the same to an earlier run's late events.

**Cause.** Whole chunks were removed by their watermarks, which say nothing of late events.

**Fix.** A chunk of a source's own stream is read before it goes. If it has events of a pulse that is not
deleted, only the others are taken out. A hole that this archiver did not make is left to repair while a
partner can fill it, and an export reads on past deleted stretches.

**Cost.** A deletion reads the sources' own streams, but not their stripes, which hold nearly all events.

**Test.** `DeletionTest.LateEventsOfARunThatIsKeptStay` and
`AKeeperThatLackedThemWhenItDeletedStillCopiesThem`.
