# The tests' harness gave a command twice

**Found by.** Repeated runs of the process tests on a busy machine, in `test_a_client_sees_its_own_commands`.

**How it showed.** A `start_run` was refused, since "run 3 has not been stopped". Run 3 was the one that it had just started. The disks had stalled for several seconds.

**Cause.** `Cluster.fetch` asks again after a 503 or a lost answer. Most tests' commands had no `id`, so the repeat was a new command. The API's manual says to give one.

**Fix.** The harness gives each such command an `id` and a ticket, as the Python package does.

**Test.** With the first answer thrown away, a `start_run` got the same refusal before the fix, and its run after it.
Pausing the log nodes did not show it: that gives a 503 after 8 s, but the first try had not acted.

**Cost.** One more request for each command. The product is unchanged.
