# Removing a region on the page removed someone else's histogram

**Found by** An independent test of clients and connectors, by a model.

**How it showed** Another client put a histogram under the region's name while "Remove region A?" was open. Remove ended it.

**Cause** The dialog sent no `if_version`. The page's other edits of masks and histograms do, and a stop names its run.

**Fix** It sends the id that the histogram had when it opened. The command's type now requires one.

**Cost** None.

**Test** "removing a region spares a histogram that took its name meanwhile", in `web/tests/control.test.ts`.
