# A repeated order brought a removed reduction back

**Found by.** An independent check of clients' records, by a model.

**How it showed.** An order was repeated with its `id` after its reduction had been removed. It got another answer, and the reduction was back.

**Cause.** The id was looked for only among the reductions that the run's record still listed.

**Fix.** The record keeps the command and the id of the last 1,024 reductions that were removed or replaced, and a repeat is answered from those.

**Cost.** A trailing field of at most 15 kB in a run's record. An earlier program that rewrites the record drops it, and with it only this memory.

**Tests.** `test_a_repeated_order_does_not_bring_back_a_removed_reduction`, which fails without the fix, and `ARepeatedReduction.*`.
