# After one host became three, running sources sent whole batches for the rest of their lives

**Found by** Reading the status while a test of added hosts waited 30 s for it to be clean.

**How it showed** For 30 s the status said that pieces came without two receipts, and advised checking the
operator token, which was right. The sources then stayed on the slow path, with no word of it, until they
restarted. Nothing was lost.

**Cause** Batches that were under way had receipts of two log nodes of the first machine. With three machines
those count once, so ingest rightly did not list them. But it takes that for forged receipts, and gives that
life no more pieces.

**Fix** A batch that went to a host which the new layout lacks is sent whole. Later ones go as pieces again.

**On the way** The wait was first put down to log nodes that copied their entries slowly on a busy machine.
Letting ingest forgive the first failure would not do, since the source sends the same receipts again.

**Cost** Nothing.

**Test** `ReceiptsOfHostsThatTheLayoutNoLongerCountsAreNotUsed`, in `tests/pieces/sender_test.cpp`.
