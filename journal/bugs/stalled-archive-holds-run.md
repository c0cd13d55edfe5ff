# While one archiver's disk hung, a run with a backfill did not finish

**Found by.** An independent test of the core under faults, by a model.

**How it showed.** With one archiver's file system frozen, a backfill replayed 447 of 1,128 windows in 120 s.
With that archiver paused it took 3.5 s.

**Cause.** Its reads queued behind the stuck write, while its links stayed alive. So every piece and every new
reader first waited there.

**Fix.** Once a read has waited 2 s for the disk, further ones are told "not now" at once. The one under way
is left to finish, so that a disk that is only slow still serves. Other archivers' reads wait, as they would
take an empty answer for a lack.

**Cost.** None.

**Test.** `CopiesTest.AKeeperWhoseDiskHangsHoldsUpOnlyItsFirstReader`.
