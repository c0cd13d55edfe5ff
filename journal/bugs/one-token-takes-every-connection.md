# One token could take all of a gateway's connections

**Found by** Independent test of the gateways' limits, by a model, from reading.

**How it showed** On real processes, WebSockets with one token to watch took all 4,096 connections. Every other caller,
of any instrument, then got 503.

**Cause** The only limit was the gateway's own.

**Fix** A token may have no more connections than it leaves free. One alone gets 2,048, and however many tokens are
greedy, some are left for the next.

**Cost** A program with over 2,048 connections at one gateway needs a second token. Connections that show no token have
no share: on loopback, and for the 10 s in which to send a request.

**Test** `test_one_token_cannot_take_the_connections_that_others_need`.
