# A pause of both gateways left holes in region plots

**Found by** Independent test of the page in a browser, by a model.

**How it showed** After 4 s, 22 complete windows were missing for good.

**Cause** A region was dropped soon after its viewer left, and a woken gateway took frames in before the
viewer had come back.

**Fix** A region is counted for a minute after it was last watched, also at the page's spare gateway.

**Cost** A gateway counts each region for a minute longer. A longer outage, or a restart of both gateways,
still leaves a gap in the plot, and the manual says so.

**Test** "regions keep their counts through a pause of both gateways, and a new sensor" in
`web/tests/outages.test.ts`.
