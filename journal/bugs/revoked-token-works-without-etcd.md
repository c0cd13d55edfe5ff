# A process that could not reach etcd went on taking a revoked token

**Found by.** The manual, which stated it as a limit.

**How it showed.** A gateway was paused while a token was revoked, and woke during an outage of etcd. It took the token for as long as that lasted.

**Cause.** Only etcd could tell it of a revocation, though every other gateway, ingest and log node knew.

**Fix.** While etcd does not vouch for its list, each of those processes exchanges lists with three others a second.

**Rejected.** Refusing all tokens without etcd would stop every source in an outage that costs no data today.

**Cost.** One new message between members, and three connections a second for each such process during an outage.

**Left.** A process that reaches nobody who knows of a revocation cannot learn of it.

**Test.** `test_a_gateway_without_etcd_learns_of_tokens_from_the_others`.
