# A backfill that no pulse followed was never done

Filed as `clients/backfill-without-a-next-pulse`.

Also found as `backfill-dropped-without-beam` and `backfill-with-beam-off-never-done`.

**Found by.** Three independent tests, of the Python client, of clients' histories and of runs, each by a
model.

**How it showed.** A histogram was added with a backfill while the beam was off, or just before the stop. The
order was accepted, the sum stayed empty, and the finished run had no such histogram.

**Cause.** Only a live window gave a binning its span in the run. The root waited for one, and dropped the
order if the run ended first.

**Fix.** The root backfills once the windows before the order are complete, and the commit opens the span if
no window has. The gateway uses that span once it exists.

**Cost.** `Commit` gains a last field, so that commits of dropped orders which are stored already open no
span.

**Test.** `test_a_backfill_needs_no_further_pulse` in `tests/e2e/test_backfills.py`.
