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

**Second wrong guess** That nothing could be done if every machine is replaced, since nothing is left that knows of the revocation, and refusing all tokens of a copy would stop every source after each restore.
But a host can know that it does not know, and only then need it refuse.

**Second fix** A data directory has a random name, under which its machine's state directory has an empty file. A host that starts without that file suspends all tokens but the operator's. They are refused as a token is that may be new,
so sources keep their batches. The suspension ends on `halvard token confirm`, or when the host meets one that has the list and suspends nothing. So replacing some machines needs nobody. A host with an empty directory takes the suspension over from those that it joins, or it would vouch for what it never saw.

| option | why not |
| --- | --- |
| Keep the mark in etcd's list | A restored list and a newly confirmed one would look alike to a new machine. |
| Suspend only the tokens that the backup has | Hosts without a copy of the list could not name them. A new token is now suspended too, until the same one command. |
| Only warn | The revoked token works until somebody reads the warning. |

It costs one more step after a restore onto new machines, and after a single machine's cluster is started by another user, or as a service for the first time. Sources wait meanwhile.

**What no fix can reach** Machines that are rolled back whole, with their state directories, hold the same bytes as stopped ones. Backups of earlier releases have no mark.

**Cost** One empty file for each revocation. A token that is revoked in a copy of a cluster, run by the same user on the same
machine, is revoked in the original too once a gateway or ingest of that restarts.

**Test** `test_a_revoked_token_stays_revoked_through_a_restore` in `tests/e2e/test_token_lists.py`. Its
`test_a_revoked_token_stays_revoked_on_machines_that_are_all_new` used to ask that the kept token works at once and the revoked one does not, though the restored bytes do not tell them apart. It now asks that neither works before the operator's word, and that the revoked one never does.
