# On loopback, whoever had a gateway's port got the tokens (open for plain HTTP clients of a stopped cluster)

**Found by** The manual, which stated it as a limit.

**How it showed** With a cluster on one machine stopped, another program listened on its first gateway's port. `halvard
run start` sent it the operator's token.

**Cause** Loopback gateways speak plain HTTP, so that a browser needs no certificate, and nothing proved to a client who
listens.

**Fix** A loopback gateway also takes TLS on its port, told by the first byte. The commands and Python ask the kernel who
owns the far end of their connection. If that is neither their user nor root, or the kernel does not say, they go on in TLS
with the cluster's authority. `halvard up` keeps each gateway's port bound, so that only its own user can listen there.

**Designs that were dropped** HTTPS alone would break every program that uses the documented `http://` addresses. The
owner alone is no test, since a holder's `client.toml` does not say whose the port should be. If `up` held a *listening*
socket, callers of a dead gateway would wait instead of being refused.

**Cost** Two questions to the kernel for each connection, and TLS between different users. Such a client needs a
gateway of this version.

**What stays open** While no `halvard up` runs, nothing holds the ports. A browser, `curl` or a client of 8c0f843 then sends
its token to whoever listens, and no change to the cluster can stop it.

**Tests** `tests/e2e/test_loopback_ports.py`. Its `test_a_plain_http_client_gives_no_token_to_a_stopped_clusters_port` is
expected to fail.
