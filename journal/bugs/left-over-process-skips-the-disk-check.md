# A left-over process let a log disk of another history in

**Found by.** Reading the code, during work on restores. Its test then showed it.

**How it showed.** A host's processes were killed, its log node's directory and its part of `run/` were put back from an undone history,
and `halvard up` was started while one process had yet to die. The log node started on that disk with no check.

**Cause.** A log node skips the check of a disk that it has been using, which a mark in `run/` says. `halvard up` removed
the marks only if no process of the host was alive, and a copy of a data directory brings its own marks.

**Fix.** Every start of `halvard up` removes them.

**Cost.** After `halvard up` alone has restarted, a log node's next start needs etcd, once.

**Test.** `test_a_log_disk_is_checked_though_a_process_outlasts_the_kill`.
