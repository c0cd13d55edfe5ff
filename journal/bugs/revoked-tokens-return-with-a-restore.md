# Revoked tokens returned when every host was restored

**Found by** The project's own notes. No script shows it.

**How it showed** A token was revoked after a backup. With the data directory put back, it worked again.

**Cause** The list of tokens is in etcd and on each host with an ingest or a gateway, all inside the data directories. A
restore of all of them left no trace of a later revocation.

**Wrong guess** That no fix was possible, since such a cluster holds the same bytes as one that was merely stopped at the time of
the backup. That is true only of the data directories, which are all that a restore replaces.

**Fix** Each process that keeps the list also leaves an empty file for each revoked digest in its user's state directory. At its
start it reads them, revokes any such token again, and so tells etcd. These files are never dropped, unlike the list's own
last 2,000 revocations. The service gets `/var/lib/halvard-state` for them.

**What no fix can reach** If every machine is replaced or rolled back whole, the argument holds: nothing is left that knows
of the revocation. Refusing all tokens of a copy would stop every source after each restore.

**Cost** One empty file for each revocation. A token that is revoked in a copy of a cluster, run by the same user on the same
machine, is revoked in the original too once a gateway or ingest of that restarts.

**Test** `test_a_revoked_token_stays_revoked_through_a_restore` in `tests/e2e/test_token_lists.py`. Its
`test_a_revoked_token_stays_revoked_on_machines_that_are_all_new` is expected to fail.
