# `reload` took an axis out of reach

Filed as `inputs/reload-takes-what-check-refuses`.

**Found by.** Independent test of input files and tables, by a model.

**How it showed.** `moderator_distance` was retyped as 2000. `check` refused the file, and `reload` put it in
force.

**Cause.** The waiver for data recorded by c06fc0c applied to any kept instrument whose banks were unedited.

**Fix.** An edit that leaves an axis out of reach is refused unless the first description had one out of reach
too.

**Cost.** None.

**Test.** `test_a_reload_that_puts_an_axis_out_of_reach_is_refused` in `tests/e2e/test_edits.py`.
