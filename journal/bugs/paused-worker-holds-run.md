# A node whose workers were paused held a run for ever

Filed as `history/paused-worker-holds-run`.

**Found by.** Independent check of clients' histories under faults, by a model.

**How it showed.** With a node's only worker paused, frames were complete, but a backfill was never done and
its run stayed `stopping`.

**Cause.** The node told the root on a timer that it was working on the sum, whatever its workers did. So no
other node was asked.

**Fix.** It says so only while some worker is idle or has been heard in the last 2 s. After 2 s of silence the
next node is asked, as before.

**Cost.** A sum begins again elsewhere if all of a node's workers are silent for about 4 s.

**Test.** `test_a_backfill_and_its_run_finish_while_the_workers_of_a_node_are_paused` in
`tests/e2e/test_backfills.py`.
