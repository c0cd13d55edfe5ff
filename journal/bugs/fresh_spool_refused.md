# A spool was refused as outdated, though all its batches were new

Filed as `sources/fresh_spool_refused`.

**Found by.** An independent test of sources, by a model.

**How it showed.** After a trial without the empty spool, and a restart during an outage, 6,000 spooled events were
never sent.

**Cause.** The spool asked whether it had segments, and not whether any life that wrote them could have sent them.

**Fix.** Its identity notes where a life left it drained. A life that finds nothing owed forgets which spool the
cluster last named.

**Cost.** The identity is written once more at each start and each clean end.

**Test.** `Spooling.ASpoolThatWasEmptyWhenItWasPassedOverIsStillGood`, in `tests/source/spooling_test.cpp`.
