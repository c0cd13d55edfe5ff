# A run laid over a curve got the sample's further runs and transmission

**Found by.** An independent test of scientific answers, by a model.

**How it showed.** A trace called "Run 4" had 40 or 34 /sr in place of 100, on the page and in its CSV file.

**Cause.** The page kept the whole recipe for other runs, though `also` and `transmission_run` name runs of the shown sample.

**Fix.** It leaves those two out. Under the plot, it says if the other runs go by their own transmission, or are given the sample's thickness or angle.

**Test.** `a run that is laid over a curve does not get the sample's further runs`, in `web/tests/reducing.test.ts`.
