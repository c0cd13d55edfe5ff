# An idle instrument's page said that timing was missing

**Found by** The page's test of a restore, once it made timing late.

**How it showed** Timing was late, and then signed off. Until the next pulse, every page said "1 window
partial: missing timing".

**Cause** A provisional frame guesses the next window. The page dropped a guess only when a real window
followed.

**Fix** While the instrument is idle with no problem, the page leaves guesses out.

**Cost** Nothing.

**Test** "an open page follows a cluster that is restored from a copy", in `web/tests/changes.test.ts`.
