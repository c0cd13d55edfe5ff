# One etcd disk from an undone history won a cold start

Filed as `restore/forked-etcd-disk-wins`.

**Found by** Independent test of restores and upgrades, by a model.

**How it showed** After a restore, one member got its disk of the undone history back. It had the highest term
and was elected, and all log nodes were excluded.

**Cause** With no majority running, every member started from its disk.

**Fix** Each start leaves a random number on the disk and another copy in the host's data directory. A member
whose two differ waits for the others, and joins them empty. If a second disk is swapped or empty too, there
is no better majority, and it starts as before.

A whole data directory from an undone history carries both numbers, and so still won. So each member lists its last 256
starts. Before it runs, it takes over the lists of the other disks of its history, adds its start, and has their hosts save the result.
It starts from its disk only if another's lists do not contradict its own, or if the other two have no history in common either.

**First attempt** etcd itself kept one list under a key, and `halvard up` copied it to the disks. That missed starts which
were shorter than about a second.

**On the way** Letting the log's disks overrule etcd was thought through and not built: once the undone chains
have dropped their early segments, true disks pass for old ones and object to nothing.

**Cost** Five small files, and two more requests to the other members' hosts at each start. A swapped or undone disk and one dead host
leave etcd down until that host is back or replaced.

**Test** `test_an_etcd_disk_that_a_restore_undid_loses_a_cold_start`, which no longer waits before it stops the cluster.
It still passed on the first attempt's code, since a start was seldom short enough and the election is partly chance.
`test_an_undone_etcd_host_loses_to_a_history_whose_only_start_was_short` pauses `halvard up` as soon as the members run, and requires
that the undone one never starts from its disk. It failed on that code in three runs of three.
