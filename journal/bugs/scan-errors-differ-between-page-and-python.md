# A scan's `error_per_uah` differed between the page and Python

**Found by.** An independent test of scientific answers, by a model.

**How it showed.** With a `beam_doubt` of 0.0125, it was 12.83 in the page's CSV file and 2.887 in Python.

**Cause.** The page saved its error bars, which include the doubt.

**Fix.** Its file has the error of counting, and `beam_doubt` as a column of its own, as Python and the API have. The bars still include both.

**Weighed, and not built.** Adding the doubt in Python would count it twice in programs that already add that column.

**Test.** `a scan's error is that of counting`, in `web/tests/scan-rates.test.ts`.
