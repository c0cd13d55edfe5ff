# A refused deletion was in the history of orders

Filed as `restore/refused-deletion-in-orders`.

**Found by.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** `archive delete` was refused, as both keepers of a stream were away. `orders list` showed
it all the same.

**Cause.** The order was noted before the archivers were asked.

**Fix.** It is noted once a keeper of every stream has answered, just before they are given it.

**Cost.** None.

**Test.** `test_a_refused_deletion_is_not_among_the_orders`, in `tests/e2e/test_restores.py`.
