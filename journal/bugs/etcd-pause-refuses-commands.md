# Without etcd, gateways refused good commands

**Found by** Independent test of the changes to edits, tables and tokens, by a model.

**How it showed** With all members paused, 340 of 358 commands got 503. The release took all.

**Cause** [The guard for a gateway that wakes](woken-gateway-obeys-revoked-token.md) went by how long ago a
reading of etcd had begun. Its limits were already too tight, and then [calls were given more
time](slow-takeover.md).

**Fix** A gateway notices its own pauses by a heartbeat. Only after one, or a start, do commands wait for
etcd, and for 2.5 s at most.

**Cost** Nothing.

**Test** `test_commands_are_taken_throughout_an_outage_of_etcd` in `tests/e2e/test_token_lists.py`.
