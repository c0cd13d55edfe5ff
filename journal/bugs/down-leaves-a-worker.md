# `halvard down` reported success and left workers running

**Found by.** `test_the_run_outlives_up_and_a_new_one_adopts_it`, which failed in CI on a busy machine. An independent study of the tests that fail now and then, by a model, repeated it: 4 of 28 tries with eight nodes.

**How it showed.** `halvard up` had been killed. `halvard down` exited with 0, and one to four workers went on running.

**Cause.** Processes were found by the lock that each takes once it has read its files. `down` signals nodes and workers in one pass. A node that sees its worker end before its own signal starts another, and exits.
The new worker had no lock yet, so the next pass found nobody. The first `up` was spared only because it also waits for its descendants.

**Fix.** A supervisor gives each child an empty file as its standard input, with a shared lock that it has taken beforehand. So the lock is held from before the child exists until it has ended, whoever dies meanwhile.
`down`, and an `up` that stops, go on until nobody holds it. If that takes 30 s, they fail and say so.

**Options that were not built.**

- Ending the nodes first and waiting for them only narrows the gap: a node may have started a worker just before, and so may an `up` that was killed.
- Looking for command lines in `/proc` misses a child between its fork and its exec, and a wrapper that `redeploy` was given.
- A lock on the run directory itself needs no new file, but Python refuses a directory as its input, and a wrapper may be a script.

**Test.** `test_down_ends_a_worker_that_is_still_starting` has a worker that takes 3 s to start. Before the fix, two workers were left.

**Cost.** One `open` and one lock for each start, and the file `run/alive`.

**Left.** After a reload, `up` ends the workers that no longer belong on its host by their own locks, and looks again a second later. One that stalls for longer between reading `client.toml` and taking its lock would stay until the next reload. That has not been seen.
