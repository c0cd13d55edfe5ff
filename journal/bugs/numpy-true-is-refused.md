# `density=np.True_` was refused

**Found by.** A lead from an independent test of scientific answers, by a model.

**How it showed.** The gateway said that 'density' must be true or false.

**Cause.** Only Python's own booleans were put in lower case for a query.

**Fix.** numpy's are too, in every query.

**Test.** `test_numpys_true_is_true`.
