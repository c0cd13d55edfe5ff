# Any user of the machine could watch a cluster on loopback

**Found by.** The manual, which stated it as a limit.

**How it showed.** With default settings, another user read frames, runs and metrics with no token.

**Cause.** A gateway took every caller on loopback for the cluster's owner.

**Fix.** It asks the kernel whose socket has called. Only its own user and root, who can read the data directory anyway, watch without a token.
If the kernel does not say, a token is needed.

**Cost.** Two questions to the kernel for each connection. Other users, and a Prometheus or a proxy under its own account, now need a token.

**Left.** Data on disk is not encrypted. A cluster must start unattended, so its key would lie on the same machine, open to the same users as the data.
Only an encrypted volume, whose key the system holds, protects a disk that is taken away.

**Test.** `test_another_user_needs_a_token_to_watch`.
