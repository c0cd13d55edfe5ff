# A file that dropped two working hosts was taken once a new host had it

**Found by** Independent test of recent changes to hosts, by a model.

**How it showed** The file replaced two running hosts by two new ones, which were started first, as the
runbook says. `reload --all` exited 0, and a run was in no archive.

**Cause** [The refusal](hosts-left-out-by-a-slip.md) gives way if another host has made the change already. A
new host, which never knew the two, passed for one that had.

**Fix** Only hosts of the earlier file count as having made the change.

**Cost** Nothing.

**Test** `test_two_working_hosts_are_not_dropped_because_a_new_one_has_the_file`.
