# `--outside-runs` could delete the runs of version 0.1

**Found by.** A lead from reading, by an independent test of restores, by a model.

**How it showed.** With etcd emptied before the first start of a later version, the list of runs is empty, so
every event passed for being in no run.

**Cause.** The command believed the catalogue to be whole.

**Fix.** It is refused if an archive has the mark of a run after the catalogue's last.

**Wrong guess.** The first version looked for the mark at once. Its test failed, since the run's end had not been
archived yet. With an empty catalogue, the command now waits for the frames to be archived.

**Cost.** About a second, on an instrument that has had no run.

**Test.** `test_old_runs_that_an_emptied_etcd_has_forgotten_are_not_taken_for_no_run`, in
`tests/e2e/test_upgrade_tables.py`.
