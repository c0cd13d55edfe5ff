# Python said that a command was refused, though it had acted

**Found by.** Independent test of the core, by a model.

**How it showed.** A script's link failed just after its `start_run` had arrived, and others gave 128 commands.
The repeat raised `RefusedError` while the run went on.

**Cause.** Every 4xx was taken to mean that nothing had changed, also after a try whose outcome was unknown.

**Fix.** The 409 for a forgotten ticket has `in_doubt`, and says that an earlier try may have acted. After a try
without an answer, Python raises `UnavailableError` for it, and for 401 and 403. The commands and the page say
the same.

A repeat could also get 400 after its first try had acted, if the geometry that it needs had gone meanwhile. A gateway that
refuses a histogram or a description now first asks ingest whether that id has had an answer, and gives that one if so.
Calling every slow 400 doubtful would have hidden plain mistakes.

**Cost.** Such a 400 takes a round trip, and is a 503 while no ingest answers.

**Test.** `test_a_command_that_acted_unheard_is_not_called_refused` and
`test_a_repeat_gets_its_first_answer_though_its_geometry_has_gone` in `tests/e2e/test_commands.py`.
