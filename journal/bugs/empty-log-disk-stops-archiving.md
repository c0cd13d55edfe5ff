# With one empty log disk, archivers crawled through every deleted record

Filed as `storage/empty-log-disk-stops-archiving`.

**Found by.** An independent test of storage under faults, by a model.

**How it showed.** Events had once been deleted. The cluster started with one log disk empty. No piece was
archived, and 32,768 deleted records took 60 to 90 s.

**Cause.** The empty node answered first, with 0 records. The stripe index kept that number for good, read
from record 0, and passed deleted records one at a time.

**Fix.** The number of records is only ever a lower bound, which each later word raises. The index then
searches again, and passes a gap in one step.

**Cost.** None.

**Test.** `StripeIndexTest.AnEmptyLogNodesWordDoesNotMakeItReadEverything`.
