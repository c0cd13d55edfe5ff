# Two drains at once moved two etcd members

**Found by** Independent test of the operator's procedures, by a model.

**How it showed** Two hosts with etcd members were drained at the same moment, and etcd had no leader for
good.

**Cause** Each command saw three working members, and then gave its order. Both members were ended together.

**Fix** The order says where its sender saw the members at work. The host that takes it refuses if one has
moved since, and the sender then waits for all three again.

**Cost** The order has one more field.

**Test** `test_two_hosts_with_etcd_members_are_drained_at_once`.
