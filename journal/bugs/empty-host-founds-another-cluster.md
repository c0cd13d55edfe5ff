# An empty host that started first went by its own guesses

**Found by** Independent tests of the operator's procedures, by models (`empty-host-founds-another-cluster`,
`empty-host-reshuffles-disks`, `empty-host-first-after-an-edit`).

**How it showed** A host with a new disk started before the others. After new credentials, or after an edit of a
description, they refused it for good. After a list of hosts had been reordered, they took its places: every log node and
archiver started empty on another host, the runs were gone, and the status was clean.

**Cause** With nobody to ask, a host took the identity, the places and the first descriptions from its own files, and
acted on them.

**Fix** Such a host runs only its gateways, and no host goes by its record. It starts the rest once a host that knows has
answered, from that host's record and descriptions. A new cluster is founded by the host of the first etcd member, when all
hosts of etcd and the log have answered that they are empty too. A first start needed those hosts already.

**On the way** At first the host ran everything, and changed its identity unless it had stored something. That lost a race
whenever the others started together: etcd serves anybody who has the credentials, so its log node stored their chains before
`halvard up` had asked them. Holding back just the log node would have left the places and descriptions wrong. Before that, every host
without stored data was taken for a guesser, and one that has no disks followed any stranger.

**Cost** A first start takes a round or two of questions longer. An empty host that meets only a stranger follows it. If hosts are
founded with descriptions that are edits of each other, the founder's is the first, and the status names the others'.

**Test** The three `test_an_empty_host_that_starts_first_...` in `tests/cluster/test_stale_hosts.py`, and
`test_a_host_whose_file_differs_at_the_founding_is_named`.
