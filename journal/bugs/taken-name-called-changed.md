# A histogram's name that was taken gave a misleading error

**Found by** Independent test of the page in a browser, by a model.

**How it showed** The page said that it "has been changed since this edit began". Three more small faults came
with the report: Clear my view counted from the start of an outage, captions gave no era across a restart of
timing, and Health could name a process twice.

**Cause** Adding asks for version 0, and the refusal is that of any stale version.

**Fix** The dialog names the clash itself. Clear my view is off while the page is cut off, and captions give
the era when a span has two.

**Cost** Nothing.

**Test** "a name that is taken is called so" in `web/tests/views.test.ts`. The three small ones have no test
of their own.
