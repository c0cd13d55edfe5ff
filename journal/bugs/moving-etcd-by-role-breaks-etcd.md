# Two etcd members of one name evicted each other until the quorum was gone

Filed as `hosts/moving-etcd-by-role-breaks-etcd`.

**Found by** Independent test of changes of hosts, by a model. Two scripts show it:
`moving-etcd-by-role-breaks-etcd` and `removed-host-returns-breaks-etcd`. A test of the operator's procedures
met it again in `draining-a-full-host-breaks-etcd`.

**How it showed** A member was moved to a new host, or a replaced host booted with its old file. Within
seconds etcd had no leader, for good.

**Cause** A member that starts removes its namesake and adds itself, on its own host's word. The evicted one
restarts and does the same. Once both had added themselves, two of four members could never start.

**Fix** A member joins only if the newest record among the other two members' hosts has it here. If neither
answers it waits: a first version let it retake its own seat, and on a busy machine a stranger did. It also removes a rival that was added and never
started, which it knows by the port. And `halvard up` refuses to start a host that a newer record has
replaced, unless its own file has changed, so that its log node and roots do not run as doubles either.

**Cost** A new host's member joins at `reload --all`, and no sooner. Each start of `up` asks a few hosts
first, which takes a second if one is silent.

**Test** `test_a_new_etcd_member_waits_for_the_other_hosts_to_change_their_files` and
`test_a_replaced_host_does_not_start_again_with_its_old_file`.
