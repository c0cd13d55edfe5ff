# The Orders page blamed the gateways when the log was down

**Found by** Independent test of the page in a browser, by a model.

**How it showed** It said "No gateway answers".

**Cause** The page gave up each try before the 2 s that a gateway takes to say that the log does not answer.

**Fix** Its tries grow past that, and the gateway's message names the log.

**Cost** Nothing.

**Test** "the orders name the log when it is down" in `web/tests/outages.test.ts`.
