# While no root worked, answers about runs left out answered commands

Filed as `clients/old-runs-while-roots-are-away`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** With both roots paused, a stopped run was `running`, and `wait_for_run` got 404 for a run
that `start_run` had just returned.

**Cause** After a second's wait the gateway gave what it had, on purpose, and refused only a question about a
run that had begun.

**Fix** It answers 503, as the manual says, unless the question names a finished run.

**Cost** In that state a list of runs needs `stale=true`.

**Test** `test_runs_are_not_told_of_without_the_commands_that_were_answered` in `tests/e2e/test_answers.py`.
