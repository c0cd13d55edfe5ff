# A command with a revoked token blanked the page

**Found by** Independent test of the page in a browser, by a model.

**How it showed** The page said "Sign in to watch" on a cluster that anyone may watch.

**Cause** The 401 for the ticket was taken for a refusal to watch.

**Fix** A refused token is reported and dropped, and only a refusal without one asks to sign in.

**Cost** Nothing.

**Test** "a command whose token has been revoked is refused, and the page goes on watching" in
`web/tests/views.test.ts`.
