# A test deleted a directory that processes were still writing

**Found by.** A model that ran the tests of several hosts with every event loop held back now and then.

**How it showed.** `test_processes_that_wait_for_other_hosts_end_once_their_directory_is_deleted` failed once while it deleted the directory.
With 30 ms before each file's removal, it failed with "Directory not empty: 'run'".

**Cause.** A process that waits keeps a note of the reason in `run`, and writes it again when it is gone. That is right.

**Fix.** The test renames the directory, and then deletes it. It passes with the same delay.

**Cost.** None. The product is unchanged.
