# An empty host that started first took itself for another cluster

**Found by** Independent test of the operator's procedures, by a model.

**How it showed** After the credentials had once been replaced, a host with a new disk started before the
others, and was refused by them for good.

**Cause** With nobody to ask, a host takes its identity from the credentials. The cluster had kept that of its
first ones.

**Fix** A host whose identity is that of the present credentials, and whose etcd member, log nodes and
archivers have stored nothing, takes the identity of a host that has another. Its processes restart, and label
their disks anew.

**Cost** None.

**Test** `test_an_empty_host_that_starts_first_after_new_credentials_joins`.
