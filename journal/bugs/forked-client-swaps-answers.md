# A pool of forked processes got one run's counts for another's

Filed as `clients/forked-client-swaps-answers`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** With `multiprocessing.Pool(4)`, 63 of 80 calls of `histogram(run=...)` returned another
run's, with no error.

**Cause** The children inherited the parent's idle keep-alive connections, wrote on them together, and read
whichever answer came next.

**Fix** `os.register_at_fork` closes each child's copy of them, and replaces the lock, which another thread
may have held at the fork. A loop over frames had the same kind of fault: a child would have waited for polls
whose threads it does not have. It now forgets them.

**Cost** Nothing.

**Test** `test_forked_processes_get_their_own_answers` in `python/tests/test_connections.py`.
