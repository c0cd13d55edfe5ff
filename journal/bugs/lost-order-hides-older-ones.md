# One lost order hides all older ones

**Found by.** Known since the history of orders was written: see `journal/history-of-orders.md`.

**How it showed.** Every copy of the timing entry with one order was lost and written off. The list ended
there and said `lost`, though the archives still had older orders.

**Cause.** Each order names only the entry of the one before it.

**Fix.** Each head of the timing stream names the newest order. A page that meets a lost one searches back for the last entry before the
hole, and goes on from the order that it names. Among 8c0f843's entries, which name none, it reads back as far as an order.
The page's cursor holds a search that takes long. More links in each order would not have found the last one before a hole.

**Cost.** About 5 bytes in each timing entry.

**Test.** `test_orders_before_a_lost_one_are_listed`, in `tests/e2e/test_saved_stays_saved.py`, and `AnOrderSearch.*`.
