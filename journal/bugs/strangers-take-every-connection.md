# Connections without a token could keep everyone out of a gateway

**Found by.** Reading the gateway, for what a flood of handshakes can do.

**How it showed.** After 4,200 connections that sent nothing, the operator's request got 503.

**Cause.** Each kept its place for the 10 s in which to send a request, and the newcomer was the one refused.

**Fix.** Beyond 2,048 connections that have shown no valid token, the oldest is closed, as on the cluster's own ports.

**Cost.** If more than that many viewers connect in the same instant, some must try again.

**Left.** A flood of handshakes still takes processor time. A token must travel inside TLS, so the handshake has to come first. Limits by
address would refuse everyone behind a proxy. Nothing yet limits how much of an ingest's time a token's holder takes.

**Test.** `test_idle_connections_without_a_token_keep_no_holder_out`.
