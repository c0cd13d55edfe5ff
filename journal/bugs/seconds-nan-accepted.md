# `--seconds nan` was accepted

**Found by.** An independent test of the connectors, by a model. The case was rebuilt from a short description.

**How it showed.** `halvard run start` and `halvard chaos` took it.

**Cause.** CLI11's checks of a range let NaN through.

**Fix.** Every option that takes a real number refuses it.

**Cost.** None.

**Test.** `test_no_option_takes_nan`, in `tests/e2e/test_generator.py`.
