# A host that a test killed or paused kept its member of etcd

**Found by.** A model that read `harness/site.py`.

**Cause.** `Site.processes_on` wanted a host's directory or its `client.toml` as a whole argument. etcd has only `--data-dir=DIRECTORY/etcd-N`.
So `Site.kill` and `Site.paused` spared it, and the tests of healing and upgrades met a milder fault than they claimed. No test is known to have failed for it.

**Fix.** That argument is matched too. The faults are harder for it, and no limit, timing or workload has changed.
The tests that kill or pause a site's host then ran again at a load of 40 to 145, most of them twice, and found no bug. At a load of 243, one was [starved](failures-in-repeated-runs.md).

**Test.** `test_a_fault_of_a_host_strikes_every_process_of_it_and_no_other` compares what would be struck with the processes that `halvard status` places on each host.
