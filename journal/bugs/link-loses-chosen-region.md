# A link lost the chosen region

**Found by** Independent test of the page in a browser, by a model.

**How it showed** A link made with A's spectrum showed B's.

**Cause** The choice was not in the route.

**Fix** It is.

**Cost** Nothing.

**Test** "a link keeps the chosen region" in `web/tests/views.test.ts`.
