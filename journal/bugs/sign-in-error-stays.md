# The error of a wrong token stayed after a right one

**Found by** Independent test of the page in a browser, by a model.

**How it showed** "You are not signed in" stood beside "Sign out ana".

**Cause** Setting a token dismissed nothing.

**Fix** It dismisses that notice.

**Cost** Nothing.

**Test** "the error of a wrong token goes when a right one is given" in `web/tests/views.test.ts`.
