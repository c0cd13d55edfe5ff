# A host that a test kills or pauses keeps its member of etcd (open, in the harness)

**Found by.** A model that read `harness/site.py`.

**Cause.** `Site.processes_on` wants a host's directory or its `client.toml` as a whole argument. etcd has only `--data-dir=DIRECTORY/etcd-N`.
So `Site.kill` and `Site.paused` spare it, and the tests of healing and upgrades meet a milder fault than they claim. No test is known to have failed for it.

**Tried.** We also matched that argument. `test_healing.py`, `test_evening.py`, `test_unattended.py` and the three tests on sites in `test_rolling_upgrade.py` then passed once each.
That changes their faults, and there was no time to repeat them, so it is left out.
