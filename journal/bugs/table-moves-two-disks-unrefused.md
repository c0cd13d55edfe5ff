# In a table by role, one reload abandoned both keepers' archives

**Found by** Independent test of recent changes to hosts, by a model.

**How it showed** Two hosts left the list `archiver`, and stayed as nodes. `reload --all` exited 0, their
archivers started empty elsewhere, and a run was in no archive. The old file did not bring them back.

**Cause** [The refusal](hosts-left-out-by-a-slip.md) spared every host that the file still named, in whatever
role.

**Fix** It asks of each log node and archiver whether its host is still listed for it.

**On the way** That the old file did not bring the archives back was [another
bug](returning-hosts-miss-their-archivers.md).

**Cost** A table's disks move one host at a time, unless those hosts are off.

**Test** `test_two_hosts_that_stay_as_nodes_do_not_lose_their_disks_at_once`.
