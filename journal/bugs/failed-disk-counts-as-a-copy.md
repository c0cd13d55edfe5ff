# An archive on a failed or frozen disk still counted as a copy

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** With one keeper's disk frozen or failing, the spare copied nothing old, and `archive check`
exited 0.

**Cause.** The archiver went on announcing all that its index listed, and its partners and the check counted
that.

**Fix.** An archiver whose writes to any stream stall or fail says so for all of them. Its entries may still
be asked for, since they may be the last, but count as no copy. A disk that is only full still counts.

**Failed attempt.** At first the spare still asked either keeper for the old entries, and so waited on the frozen one.
It now prefers a sound one.

**Cost.** A disk that stalls for 15 s starts a copy of its archive to the spares.

**Test.** `CopiesTest.WhatAKeeperHasOnADiskThatHangsIsCopiedToTheSpare`.
