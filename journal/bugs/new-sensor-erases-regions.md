# A new sensor erased the page's region plots

**Found by** Independent test of the page in a browser, by a model.

**How it showed** 109 rows were left of 1,675.

**Cause** Any change of the description made a new session.

**Fix** A session takes new sensors and rights in place.

**Cost** Nothing.

**Test** "regions keep their counts through a pause of both gateways, and a new sensor" in
`web/tests/outages.test.ts`.
