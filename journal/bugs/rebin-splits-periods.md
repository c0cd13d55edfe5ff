# A rebin made bins of half a period

**Found by.** It was a lead from an independent test, by a model.

**How it showed.** After `--axis period:2`, `histogram rebin --bins 4` gave four bins from 0 to 2, so periods 2 and 3 were still in none.

**Cause.** A rebin keeps the range, which for periods and groups follows from the bins unless it is given.

**Fix.** Their range follows bins that would split them. An axis that changes to one of them does not keep the other quantity's range.

**Test.** `test_a_rebin_splits_no_period`.
