# On loopback, whoever has a gateway's port gets the tokens (open)

**Found by** The manual, which stated it as a limit.

**How it showed** With a cluster on one machine stopped, another program listened on its first gateway's port. `halvard
run start` sent it the operator's token.

**Cause** Loopback gateways speak plain HTTP, so that a browser needs no certificate, and nothing proves to a client who
listens.

**Fix** None was built. HTTPS on loopback would break every program that uses the documented `http://` addresses. If
`halvard up` held the ports, they would still be free while the cluster is stopped. Commands and Python could ask the
kernel who owns the listening socket, but a holder's `client.toml` does not say whose it should be, and the page cannot
ask. A cluster with `hosts` that are not loopback uses HTTPS, and is safe.

**Test** `test_another_user_on_a_stopped_gateways_port_gets_no_token`, which is expected to fail.
