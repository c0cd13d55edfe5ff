# `windows()` died of 429 while it caught up

Filed as `clients/windows-loop-dies-of-429`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** A quick loop over five minutes of past windows raised `RefusedError` after about a thousand.

**Cause** The package took 429 for a final refusal. That was also wrong for a repeated command, whose first
try may have acted.

**Fix** It pauses for 0.1 s and asks the same gateway again. Moving on to another would only dodge the limit.

**Cost** Nothing.

**Test** `test_a_script_that_asks_too_often_is_only_slowed` in `python/tests/test_connections.py`. It uses the
limit on commands, which a slow machine reaches too.
