# An empty host that started first took itself for another cluster

**Found by** Independent test of the operator's procedures, by a model.

**How it showed** After the credentials had once been replaced, a host with a new disk started before the
others, and was refused by them for good.

**Cause** With nobody to ask, a host takes its identity from the credentials. The cluster had kept that of its
first ones.

**Fix** A host that begins empty notes that it has guessed, until it stores something or hears the same from a
host that is sure. Meanwhile it takes the identity of a host that is sure of another. Its processes restart,
and label their disks anew.

**On the way** The first version took every host without stored data for a guesser. One that has no disks then
followed any stranger, for good. And the guesser's etcd member could join the others first, which counted as
storing: it now asks again whose they are before it joins.

**Cost** One more file and field. An empty host that meets only a stranger follows it.

**Still open** On a very busy machine, the empty host often keeps its guess when the other two start together.
The cause was not found. By reading, its etcd member or log node may store something before `halvard up` has
asked the others. No fix was tried. The first test below now starts the others in turn, and
`test_an_empty_first_host_joins_though_the_others_start_together` keeps the race, and may fail.

**Test** `test_an_empty_host_that_starts_first_after_new_credentials_joins` and
`test_a_host_with_another_description_or_data_or_a_twin_is_kept_out`.
