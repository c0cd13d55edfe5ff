# One etcd disk from an undone history won a cold start

Filed as `restore/forked-etcd-disk-wins`.

**Found by** Independent test of restores and upgrades, by a model.

**How it showed** After a restore, one member got its disk of the undone history back. It had the highest term
and was elected, and all log nodes were excluded.

**Cause** With no majority running, every member started from its disk.

**Fix** Each start leaves a random number on the disk and another copy in the host's data directory. A member
whose two differ waits for the others, and joins them empty. If a second disk is swapped or empty too, there
is no better majority, and it starts as before.

A whole data directory from an undone history carries both numbers, and so still won. etcd now lists the last 256
starts of its members under a key, and `halvard up` copies the list to each working member's disk. A member starts
from its disk only if another's list continues its own or the reverse, or if the other two have no history in common either.

**On the way** Letting the log's disks overrule etcd was thought through and not built: once the undone chains
have dropped their early segments, true disks pass for old ones and object to nothing.

**Cost** Three small files, a key, and two reads for each member every 2 s. A swapped or undone disk and one dead host
leave etcd down until that host is back or replaced. Histories are told apart once their members have worked for about a second.

**Test** `test_an_etcd_disk_that_a_restore_undid_loses_a_cold_start`.

**Still open** Starts that are shorter than that second. `test_an_undone_etcd_host_loses_though_each_start_was_short` does not wait
for the list, and is expected to fail. It is a race, and has so far been seen to pass.
