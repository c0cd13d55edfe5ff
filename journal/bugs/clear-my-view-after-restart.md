# After a restart of an idle cluster, Clear my view counted from pulse 0

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** A new page showed 4,800 counts since its clear, for 1,200.

**Cause** A restarted gateway holds no frames, so the page knew of no window, and fell back on pulse 0.

**Fix** The view is then cleared at the first window that comes, and the page says so.

**On the way** The [first fix](clear-my-view-without-beam.md) switched the button off in this case, which was
safe but left the viewer no way to clear.

**Cost** Nothing.

**Test** The second test of `web/tests/beam-off.test.ts`, which fails with the program of 8c0f843.
