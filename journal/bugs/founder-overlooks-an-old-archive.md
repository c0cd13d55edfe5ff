# The founder overlooked an old cluster's disks among many hosts

**Found by.** A model, by reading the change that made a first start linear.

**How it showed.** With a table by role and 100 hosts of nodes, the hosts of etcd and the log were emptied, and another host kept its archive.
A new cluster was founded without the question about `--adopt-disks`.

**Cause.** The founder waited for the hosts of etcd and the log, and asked only eight of the rest, at random. With one list of hosts each has a log
node, so that form was safe.

**Fix.** The founder asks every host that it has not heard. It is one host, so a start stays linear. It still waits only for those of etcd and the log.

**Test.** `test_an_old_archive_on_one_of_many_hosts_holds_a_founding_up`. A first form of it left a running host that knew the cluster. That passed
without the fix, probably because any of the three new hosts may meet that host and pass its word on.
