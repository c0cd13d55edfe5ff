# A run that was laid over a spectrum hid its gaps

**Found by.** An independent test of the page in a browser, by a model.

**How it showed.** One of two banks was away for run 1. Laid over run 2 of the same sample, it read 100 per µAh for 200, and nothing on the page said why.

**Cause.** Only the shown picture has a caption, and only captions had caveats. So doubts, changes of the description and partial sums were hidden too.

**Fix.** One function gives a picture's caveats, to the caption and to the legend. The legend also says if a run is of another makeup.

**Cost.** Longer legends.

**Test.** "a run that is laid over a spectrum says that it has gaps", which failed without the fix.
