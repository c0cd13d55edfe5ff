# `archive delete` hung while an archiver's disk was stalled

**Found by.** An independent test, by a model. The case was rebuilt from a short description. A
second such test showed it with a frozen file system, as `stalled-archive-hangs-delete`.

**How it showed.** The command did not end while one archiver's disk did not answer.

**Cause.** That archiver went on replying that it was at work, with no failure, and the command waits for such
without limit.

**Fix.** An archiver whose step of a deletion has taken 15 s says that its disk has stalled. The command then
goes on without it, as with one that fails.

**Cost.** None.

**Test.** `DeletionTest.AnArchiverWhoseDiskHangsSaysThatItIsNotGettingOn`.
