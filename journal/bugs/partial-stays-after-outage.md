# Windows stayed partial on the page after a long outage

**Found by** Independent test of the page in a browser, by a model.

**How it showed** After 70 s without a gateway, "6 windows partial" stayed for good, and a CSV had their old
counts.

**Cause** The feed began anew, and the page kept partial windows whose corrections had gone by.

**Fix** It forgets partial windows whenever the feed begins anew, and takes them from the backlog again.

**Cost** Nothing.

**Test** "after an outage too long to replay, no window stays partial" in `web/tests/outages.test.ts`.
