# A past window was zoomed by today's binning

**Found by** Independent test of the page in a browser, by a model.

**How it showed** After a rebin, dragging over 1.80 to 2.08 Å in an older window showed 0.90 to 1.04 Å.

**Cause** The range was turned into bins by the present axis.

**Fix** It uses the axis of the picture that is shown.

**Cost** Nothing.

**Test** "a past window is zoomed by the binning of its time" in `web/tests/views.test.ts`.
