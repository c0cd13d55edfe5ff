# An archiver that reopened its directory met its own lock

**Found by.** The project's tests of changes of hosts, on a busy machine. A model found the cause by reading.

**How it showed.** At a change of hosts an archiver exited with "cannot share with another process the directory", and was restarted.

**Cause.** It waited until nothing owned the old directory. That is so as soon as its destruction begins, on a background thread, and
before the lock is given up. Freeing the room held back for deletions had made that moment longer.

**Fix.** It waits for a member that is destroyed after the lock.

**Cost.** None.

**Test.** `AnArchivesDirectory.LivesUntilItsLockIsGivenUp` pins that order. The simulation has no threads, so only
`tests/cluster/test_hosts.py` can meet the race itself.
