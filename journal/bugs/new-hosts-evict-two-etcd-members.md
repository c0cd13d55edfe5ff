# Two new hosts broke etcd before their file was refused

**Found by** Independent test of the operator's tools, by a model.

**How it showed** A file put two new hosts in the place of two working ones. As soon as the new hosts started,
their members of etcd evicted the working two. The reload was then refused, and etcd stayed without a leader.

**Cause** A member joins on the newest word of the other members' hosts. By the new file each new host was one
of those for the other, and had seen one change more than the cluster.

**Fix** A host that has its member only by a change that is not agreed speaks for the places before that change.
New hosts now also [run no member](new-hosts-cut-the-log.md) until a host of the cluster has taken their file.

**Cost** None.

**Test** `test_hosts_that_a_refused_file_adds_run_no_doubles`.
