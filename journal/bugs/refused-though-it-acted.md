# Python said that a command was refused, though it had acted

**Found by.** Independent test of the core, by a model.

**How it showed.** A script's link failed just after its `start_run` had arrived, and others gave 128 commands.
The repeat raised `RefusedError` while the run went on.

**Cause.** Every 4xx was taken to mean that nothing had changed, also after a try whose outcome was unknown.

**Fix.** The 409 for a forgotten ticket has `in_doubt`, and says that an earlier try may have acted. After a try
without an answer, Python raises `UnavailableError` for it, and for 401 and 403. The commands and the page say
the same.

**What is left.** A repeat can still get 400 after its first try acted, if another user has meanwhile taken away
the geometry that it needs. Calling every slow 400 doubtful would hide plain mistakes.

**Cost.** None.

**Test.** `test_a_command_that_acted_unheard_is_not_called_refused` in `tests/e2e/test_commands.py`.
