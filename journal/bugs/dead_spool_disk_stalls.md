# A spool's disk that failed with a backlog stopped the source for good

Filed as `sources/dead_spool_disk_stalls`.

**Found by.** An independent test of sources, by a model.

**How it showed.** No window completed after the outage, and every new event was dropped.

**Cause.** A failed read was tried again without limit, and all later records waited behind it. By reading, a full
buffer also blocked the sender instead of dropping.

**Fix.** After 5 s the unreadable records count as damaged, and their pulses are declared lost. A spool that cannot
write drops instead of blocking.

**Cost.** A disk that comes back after 5 s has lost that backlog.

**Test.** `Spooling.ADiskThatCannotBeReadCostsOnlyItsBacklog`, in `tests/source/spooling_test.cpp`.
