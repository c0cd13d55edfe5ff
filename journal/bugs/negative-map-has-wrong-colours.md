# A map with negative cells did not match its colour bar

**Found by.** An independent test of scientific answers, by a model.

**How it showed.** Cells of -50, 10 and 50 had the colours that the bar gave to -100, -79 and 0.

**Cause.** The bar began at the least value, and the painter at 0. A cell of exactly 0 was also painted as empty, which looks like the least value, and trimming could give both ends one value.

**Fix.** Both begin at the same value. A linear bar always includes 0, and if it goes below that, 0 has its colour too.

**Test.** The first two of `web/tests/drawing.test.ts`.
