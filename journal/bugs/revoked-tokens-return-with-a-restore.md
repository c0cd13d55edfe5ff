# Revoked tokens return when every host is restored (open)

**Found by** The project's own notes. No script shows it.

**Cause** The list of tokens is in etcd and on each host with an ingest or a gateway. A restore of all of them
leaves no trace of a later revocation.

**Why it stays** Such a cluster holds the same bytes as one that was merely stopped at the time of the backup,
where the token must still work. So no rule can tell them apart, and the manual says to revoke again. Nothing was built.

The list also remembers only its last 2,000 revocations. A forgotten one matters only if an old list outranks
the present one, for which it must be changed over 2,000 times before any host gives the present one back.
That takes about a second, and so does each change. This was reasoned, and not tried.

**Test** `test_a_revoked_token_stays_revoked_through_a_restore` in `tests/e2e/test_token_lists.py`, which is expected to fail.
