# A spectrum that lacked a bank throughout was shown as whole

**Found by** Independent test of the page in a browser, by a model.

**How it showed** All banks, per µAh, had no mark, and a peak of 714.6 for 1075.3.

**Cause** `coverage()` looked only at the divisor of the summed row.

**Fix** It looks at every bank's. The gateway's part is in
[absent-bank-sum-normalised](absent-bank-sum-normalised.md).

**Cost** Nothing.

**Test** "a spectrum that lacks a bank throughout says so" in `web/tests/views.test.ts`.
