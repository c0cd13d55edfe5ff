# A token with a curly quote made the page blame the gateways

**Found by** Independent test of the page in a browser, by a model.

**How it showed** "No gateway answers", also after a reload.

**Cause** The browser throws on such a header, which passed for a failed request.

**Fix** A token that cannot be a header is reported and dropped.

**Cost** Nothing.

**Test** "a token that a word processor has changed is reported and dropped" in `web/tests/views.test.ts`.
