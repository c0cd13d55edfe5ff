# The PV `MESSAGE` kept an old error

**Found by** Suspected in an independent test of the clients and connectors, by a model, and then reproduced.

**How it showed** After an outage of the gateways, it told of that outage until the next command, even beside a `COUNT` that had succeeded.

**Cause** Commands and the display's requests both wrote it, and only a command's success cleared it.

**Fix** The display owns it. It shows a failed request until one succeeds, and otherwise the last command's failure.

**Test** `test_the_message_tells_of_an_outage_only_while_it_lasts`.
