# New hosts of a refused change cut acknowledged entries off the log

**Found by** Independent test of the operator's tools, by a model.

**How it showed** A file put three new hosts in the place of three working ones. The new hosts were started, the
reload was refused, and the old file was put back. The run then lacked acknowledged events, or a stream could
not be opened.

**Cause** A new host applied its own file at once, and ran empty doubles of the working log nodes, ingests and
roots. Where all three nodes of a stream were doubles, they sealed it at a stale point. Only a host of the
cluster can refuse a file, and none had been asked yet.

**Fix** A host takes no work until a host of the cluster has it in its file. That holds for an empty one, and
for one that returns with its directory. An emptied host that is in the file waits too if its own file drops
two others. No host goes by the word of one that waits.

**On the way** The first fix of this cause [stopped only etcd's members](new-hosts-evict-two-etcd-members.md).
The next asked only the best record whether it named the host. An independent test of the fix, by a model, showed that a host without disks
then waited for good on the last word of a dead one. Any host of the cluster now suffices. And a returning host that was reloaded first waited for
its own idle ingests to take an edited description, so it now leaves edits to the others.

**Cost** A new host's processes start at the first old host's reload, or for one that returns a few seconds
later. One that returns while no other host answers still starts, as it must after a power loss.

**Test** `test_hosts_that_a_refused_file_adds_run_no_doubles` and
`test_a_new_host_without_disks_joins_though_a_host_misses_the_reload`.
