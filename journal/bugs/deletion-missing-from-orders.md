# A deletion given while no ingest answers is missing from the orders

**Found by.** Known since the history of orders was written: see `journal/history-of-orders.md`.

**How it showed.** With both ingests dead, `archive delete` deleted a run. The list of runs showed that
afterwards, and the orders did not.

**Cause.** The archivers carry a deletion out, but only an ingest can note it in the timing stream, and
nothing does so later. A write-off is noted in the same way.

**Fix.** If its note fails, the command gives the archivers the note's id with the deletion. They store it, and send the note until
an ingest has it. That id is kept, so the order is listed once, however many archivers send it. Refusing the deletion would be
wrong, as it must work when full disks hold the ingests up.

**Cost.** Such an order has the time at which it was listed. An archiver sends these notes once more at each start.

**Test.** `test_a_deletion_while_no_ingest_answers_is_listed`, in `tests/e2e/test_orders.py`.
