# After a restart of an idle cluster, Clear my view counted from pulse 0

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** A new page showed 4,800 counts since its clear, for 1,200.

**Cause** A restarted gateway holds no frames, so the page knew of no window, and fell back on pulse 0. If the only frames were
corrections, it took the last of those for the newest window.

**Fix** The state says where the published windows end, as `next_window`. The page clears from there, at once.

**On the way** The [first fix](clear-my-view-without-beam.md) switched the button off, which was safe but left no way to clear.
The second waited for the next window. It passed over one that corrects a provisional frame, and overrode a sum that the viewer had
chosen meanwhile.

**Cost** A state of over 8 KiB now changes with each window between runs too, so it is resent within the viewer's allowance.

**Tests** The second and third of `web/tests/beam-off.test.ts`.
