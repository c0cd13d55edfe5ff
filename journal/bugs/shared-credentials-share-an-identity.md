# Clusters on one set of credentials shared an identity

**Found by** The project's own notes.

**How it showed** An archiver of one cluster took the directory of the other's for its own.

**Cause** A new cluster's identity was a digest of the authority's certificate alone.

**Fix** It also covers the first port and the hosts of etcd, or the data directory where no hosts are named. No two clusters that
exist together have the same. Clusters of the releases keep theirs.

**On the way** A random identity was not built. A host whose system disk is reinstalled could then not tell its
data disks from a stranger's, if all hosts are in that state.

**What is open** A cluster that is wiped and founded again in the same place, on the same credentials, has the old identity. Its old disks
are then like those of a history that a restore undid, and are judged by their contents. So are directories without a
label, which is how c06fc0c left them, and so cannot be refused.

Tables that c06fc0c misread keep that reading. Its runs were counted under it, and would recount unequal under another.
The status names each such table and its fault: see `../released-tables.md`.

**Cost** None.

**Test** `test_clusters_on_the_same_credentials_tell_their_disks_apart`. What is open: `test_a_cluster_that_is_founded_again_has_a_new_identity`.
