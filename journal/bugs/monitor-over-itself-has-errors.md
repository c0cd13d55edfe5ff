# A monitor's spectrum over its own counts had too large errors

**Found by.** An independent test of curves, by a model.

**How it showed.** Half of the spectrum was 0.503 ± 0.0113, where the error is 0.0065.

**Cause.** A cell's counts and the total that they are a part of were taken to be independent.

**Fix.** Such counts depend on the total, and on a binomial part of it. The total stays one variable, so it still cancels against a reference.

**Test.** `test_a_monitors_part_of_its_own_counts_has_a_binomial_error`.
