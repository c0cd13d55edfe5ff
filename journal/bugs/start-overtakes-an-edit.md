# A start overtakes an edit that was made while all hosts were stopped (open)

**Found by** A suspicion that such an edit of banks is not applied if the hosts start one by one, which a model then tried.

**How it showed** In nine trials on three or five hosts, with up to 25 s between them, the edit was always applied. But a run that was started as soon as the last host printed `ready` came first in 17 trials of 18.
It has the former banks, and banks change only between runs.

**Cause** Only the host that finds the cluster stopped orders the edit, once an ingest answers it. That takes a few exchanges, and a start takes fewer. In a cluster of several hosts, `ready` waits for no other host.

**Weighed, not built**

- Every host with the same file could order it. That shortens the race and does not end it.
- `ready` could wait for the edit. A script that starts hosts in turn would then hang at the first, and a client that retries its start would still come first.
- An ingest could take no start until every host has said that it has no edit. One dead host would then keep runs from starting.

**Test** `test_the_first_run_after_the_hosts_start_has_the_edited_banks` is expected to fail. `test_banks_that_were_edited_at_rest_change_when_the_hosts_start_one_by_one` passes.
