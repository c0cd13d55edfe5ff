# Clusters on one set of credentials shared an identity

**Found by** The project's own notes.

**How it showed** An archiver of one cluster took the directory of the other's for its own.

**Cause** A new cluster's identity was a digest of the authority's certificate alone.

**First fix** The digest also covered the first port and the hosts of etcd. No two clusters that existed together then had the same, but
one that was wiped and founded again did. A random identity was rejected, since hosts that had all been reinstalled could not tell their
data disks from a stranger's.

**Fix** The founder draws a random identity, and the digest of places is gone. One host already founds the cluster while the others wait, so they need
not agree without talking. The objection is met by letting waiting hosts tell of their disks' labels:

| labelled disks | the founder |
| --- | --- |
| None | draws an identity. |
| On most of etcd's hosts | takes theirs, as a reinstalled cluster did before. |
| Fewer | waits for the operator. Taking theirs would let a stray disk into a new cluster, and a new one would begin an empty history beside the last copies of the old. |

Always asking the operator was simpler, but would have stopped a recovery that works today. Clusters that a release founded keep their identity, and
directories without a label, as c06fc0c left them, cannot be refused.

Tables that c06fc0c misread keep that reading. Its runs were counted under it, and would recount unequal under another.
The status names each such table and its fault: see `../released-tables.md`.

**Cost** Gateways that start before the founding restart once.

**Test** `test_clusters_on_the_same_credentials_tell_their_disks_apart`, `test_a_cluster_that_is_founded_again_has_a_new_identity` and `test_old_disks_are_their_cluster_only_if_most_hosts_have_them_or_by_order`.
