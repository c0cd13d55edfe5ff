# The Kafka publisher never took up a replaced client.toml

**Found by** Independent test of the Kafka bridge, by a model.

**How it showed** The bridge's token was revoked and its `client.toml` replaced. Its sources went on and the process stayed up, but
nothing was published again.

**Cause** Only the sources and commands followed the file. The publisher read it once, and retried the refused token for ever.

**Fix** Before each request the publisher looks whether the file has changed, and takes its gateways, token and authority from it.

**Cost** One look at the file's time for each request.

**Test** `test_the_publisher_takes_up_a_replaced_token`.
