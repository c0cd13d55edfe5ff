# One lost order hides all older ones

**Found by.** Known since the history of orders was written: see `journal/history-of-orders.md`.

**How it showed.** Every copy of the timing entry with one order was lost and written off. The list ended
there and said `lost`, though the archives still had older orders.

**Cause.** Each order names only the entry of the one before it.

**Fix.** None was attempted. It needs a search of the timing stream back from the hole, or more links in each
order.

**Cost.** None.

**Test.** `test_orders_before_a_lost_one_are_listed`, in `tests/e2e/test_saved_stays_saved.py`, is expected to
fail.
