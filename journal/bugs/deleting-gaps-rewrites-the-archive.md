# Deleting the gaps between short runs rewrote each chunk once for every gap

**Found by** Independent test of the core under faults, by a model.

**How it showed** After a scan of 150 runs, `archive delete --outside-runs` wrote 8,198 MB to free 15 MB of an
archive of 63 MB. After 1,500 runs it had not finished in 300 s. Later deletions and the repair of that
instrument's events waited meanwhile.

**Cause** Each gap is an order, and each order's walk read its chunk twice and rewrote it without that order's
events alone.

**Fix** A walk takes the events of all orders out of a chunk at once, and notes the entries as stripped, so
that the later walks do not read them again.

**On the way** Stripping by all orders alone would have ended the writes, but left a read of the whole chunk
for every gap. The test's first form searched the files for each entry's bytes, and failed with the fix too.
It now reads the entries back.

**Cost** Nothing.

**Test** `ManyOrders`, in `tests/archive/many_orders_test.cpp`. Without the fix it reads 141 times the
archive's size.
